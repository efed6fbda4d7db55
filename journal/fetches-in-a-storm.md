# The size of a fetch in a storm

**The problem.** At the main job's full size a site copied 464 MB/s, whatever waited. The calls around each fetch took 0.4 s on its busy hosts, and a source has three places until it has shown a higher rate.
Fetches grow under a backlog, but the dealer looked only at one cut's queue at the source. That is 48 MB in an ensemble, so they never grew.

**The change.** A fetch is sized by all that waits at its source and is at least as urgent, so a backlog of periodic copies does not lengthen a rescue's fetches.
It may also be up to six times its usual length, where it was four, and stays long until nearer the end.

## Options

The real `Dealer` on a simulated clock, with three hosts a site, as times the cards' limit. Each cell is for 16 cuts of 151 MB on cards of 60 MB/s, and then for 20 of 252 MB on 110 MB/s.

| Option | Calls of 0.4 s | Calls of 0.8 s | Verdict |
|---|---|---|---|
| The source's whole backlog | 1.25, 1.25 | 6.67, 5.25 | Taken. With slower calls the next size rounds down to the same chunks, so it never grows. |
| And long fetches until nearer the end | 1.18, 1.17 | 6.67, 5.25 | Taken. |
| And one more chunk under a large backlog | 1.16, 1.15 | 1.50, 1.51 | Rejected. On cards of 10 MB/s it doubles each fetch, so more is repeated and a stored cut passes the others later. Three tests of the dealer failed. |
| Instead, up to six times as long | 1.14, 1.16 | 1.57, 1.52 | Taken. It only moves the cliff: calls of about a second still keep fetches at one chunk. |

A dealer for each job also lifts the limit, but only by giving each host many times its places, and it loses the order between jobs.

## With real servers

`python -m benchmarks.copies --hosts 3 --cuts 16 --ranks 18 --rank-mb 8 --card-mb-s 60`, alternately. The machine's 32 cores had a load of 130 to 270, so single runs say little.

| | `27477069` | Now |
|---|---|---|
| `--fetch-delay-s 0.4` | 2.70, 2.93, 2.83 | 1.53, 2.08, 1.76 |
| No delay, and `--cuts 1 --ranks 150` | 1.32, 1.46, 1.67 | 1.42, 1.24, 1.82 |

With the whole backlog alone, and a load of 60, it took 1.72 and 1.60 with the delay, and 1.23 without. With a delay of 0.8 s, side by side, that took 4.73 and the longer fetches 3.21.

**The target of 1.3 is not shown.** It needs an idle machine. The benchmark's cuts also have no head start, so three levels of manifests cost one delay each before any chunk moves, which is 0.09 of the limit.
To remove the cliff, a source would have to try longer fetches and keep them if its rate rises.
