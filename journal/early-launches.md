# A move as one stream

## The problem

A planned move did its steps one after another: park, write, copy, count, place, lease, start, read, fill. With 1 MB a rank it stood
still for 0.5 s and 21 round trips, and with 256 MB a rank for 2 to 9 times what the link needs. A prototype with no coordinator showed
what overlap can gain (1 GiB at 10 Gbit/s, medians of five):

| Idea, alone | Without | With |
|---|---|---|
| Restore while the bytes arrive | 1.51 s | 1.13 s |
| Start the new ranks before the cut | 1.67 s | 1.72 s |
| Fault their pages in ahead (time to fill) | 0.14 to 0.21 s | 0.04 to 0.08 s |

So the restore has to overlap the copy, but ranks may run only from a cut that counts.

## Options

| Option | Verdict |
|---|---|
| Read chunks into the next proxy's memory (the design before; see [proxy-moves.md](proxy-moves.md)) | Kept for the time in which the cut has no root yet. Alone it leaves the start, the fill and the launch after the count, and is limited to an eighth of the memory. |
| Store the next epoch at once, and withhold its lease until the cut counts | A cut may count only until the next epoch is stored, and a move could no longer be called off. Both rules would have had to go. |
| Send chunks from proxy to proxy as well | Twice the bytes on the link. |
| **A launch that is sent early, and is in no record** | Chosen. With no epoch there is no lease, so the rule that stops a zombie also stops these ranks. The code that counts cuts and stores epochs did not change. |

The early launch uses the epoch that the job will probably get, because routers and file replicas are built around one. If the placement
changes, two sets of nodes have the same epoch for a while, and a node of the stale set could dial into the real one. So each early
launch has a name, which is part of the greeting between proxies. For the same reason a node that has given one up does not build it
again: its peers hold connections to the first. The launch then breaks, at the cost of one more epoch. A job of one node just starts afresh.

## Reading a cut that is still on its way

The first version read through the site's store, which fetches what it lacks. That was correct, but each such read went past the copy's
window, ahead of the copies that the scheduler had put first. Now the proxy asks its own site which of the chunks that it wants have
arrived, all in one question, every 4 to 100 ms. A long poll at the server would save the questions, but 24 waiting reads from each node
would take all of a server's places for transfers.

That version in turn left nodes idle when the second copy went to a third site, which the simulation showed at once. They now wait only
where a copy is coming.

## Round trips

A busy machine hides milliseconds, but at 300 or 400 ms a round trip they can be counted. Two ranks of 1 MB, one run each:

| | Round trips |
|---|---|
| Early launch, and stores that warm their connections up at each move | 44 |
| A caller takes the first connection that is free, and servers keep four warm | 14 |
| The same after an earlier checkpoint, so that the 19 MB of libraries are there already | 6.4, 11.1, 11.7 |

The first row was a wrong guess. Warming up looked free, but it was 24 probes, each with a dial of eight round trips, four dials at a
time, and the real fetches queued behind them while open connections stood idle.

In the best run, 0.5 went to the offer, 3.4 to the largest fetch, 0.5 to the answer, 1 to the commit's mirror and 0.5 to the launch.

## Slow start

Four ranks of 1 MB stood still for 0.78 to 0.95 s at 60 ms, where the target is 0.7. A log of every call between the stores, at 200 ms a round
trip, showed why. The messages take 3.5 round trips, as above. But each fetch of 1 to 4 MB took 6 to 8, since the connections that are kept open
carry only probes, and their windows start at about 64 KB. An earlier checkpoint did not help, although it left the libraries out.

| Change, each on top of the last | Stands still |
|---|---|
| None | 0.78 to 0.92 s |
| A cut is stored and offered while the ranks run on, and they are parked 8 round trips later | 0.70, 0.72, 0.83 |
| A node keeps to one server for its packs; a new connection is taken last; three offers may be under way; no warm-up for a small cut | 0.61, 0.63, 0.63, 0.66 |

The second row disappointed until the same log showed that the two cuts had gone to different servers, by a random choice, and that
connections which had just been dialled were preferred to those that had just carried 4 MB. The second cut had warmed nothing that it used.

- Padding would warm the connections without a second cut. It was not built: nobody knows beforehand which pairs of servers the cut will use, so
  it needs about five times the cut's bytes, and it does not take the libraries along.
- The first cut is written under the move's own hold and is never reported, so the coordinator and the rules for counting did not change.
- The first rule for "has time left" used the margin before a wall limit. That includes a change of leader, is longer than a notice of 60 s, and so
  never allowed it.

## Is reading ahead still needed?

Early launches fill the ranks once the cut has a root. `prefetch.py` covers the time before that, and looked like a leftover. Four ranks on an
8-core machine, in turn, three runs each:

| | With | Without |
|---|---|---|
| 256 MB a rank at 10 Gbit/s | 3.74, 4.55, 4.22 s | 4.60, 5.21, 4.36 s |
| 128 MB a rank at 2 Gbit/s | 2.91, 3.11, 2.71 s | 2.92, 3.44, 2.97 s |

It won all six pairs, by 0.01 to 0.9 s, so it stays.

## A fast link

At 10 Gbit/s, four ranks of 256 MB stand still for 2.4 to 2.7 s, where the target is 1.3 to 1.4. In one such move the write ended at 1.3 s, the cut counted at 2.4
and the ranks ran at 2.7. It took 18.6 core-s: 7.7 in the two stores, 4.0 in the gateways, 3.3 in the proxies, 2.5 in the lab's delay line and 1.1 in the ranks.
On eight cores the same move takes 4.3 to 4.8 s. No single stage was found to blame.

| Change | Effect |
|---|---|
| A restore that waits for a chunk looks for it again directly | The target store's CPU fell from 5.1 to 5.6 core-s to 4.6. No clear gain in time. |
| Chunks are copied in the order in which the ranks are filled, side by side | From the count to running: 1.43 to 0.19 s, in one pair with six ranks of 384 MB at 300 MB/s |

Not tried: starting the restorers before the cut has a root.

## The lease

A launch used to wait one more round trip for a lease that names it. The agent now extends the lease that it holds to a launch that was
decided after that lease was granted. The coordinator waits out every lease granted before a stop anyway, so nothing runs for longer.
The order of the two matters: a launch that is older than the lease may have been stopped since. Both therefore carry a revision.

## A short notice

`benchmarks/move.py --ranks 4 --nodes 2 --megabytes 1 --rtt-ms 50 --notice-s 5`, on a busy machine. The target is 0.35 s.

| Seconds | Park and store | Until it counts | Commit and launch | Stands still |
|---|---|---|---|---|
| No cut ahead | 0.28 | 0.62 | 0.12 to 0.15 | 1.00, 1.03 |
| A cut ahead | 0.10 to 0.14 | 0.33 to 0.77 | 0.13 to 0.16 | 0.59, 0.63, 1.02 |
| The same at `1a91917`, on 32 idle cores | | | | 0.60, 0.43, 0.41 |

The cut ahead needed ten times its own length to be left, which a notice of 5 s does not give. It is broken off after twice its length anyway, so four times is enough.
What remains is eight round trips: the offer and the fetch, the report and its commit, the request to confirm and its answer, the count's commit, and the launch.
Reaching the target needs a second way to copy, in which a small cut is pushed down one warm connection and confirmed unasked. That is not built. It would gain 0.3 s a move.
