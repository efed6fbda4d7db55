# A storm's last rounds are served alike

**Problem.** `benchmarks.wide_site storm` had gone from 1.69 to 1.90 times the cards' limit to 1.93 to 2.79, when servers began to [read bodies in the line's order](intake.md).
Its 16 members each have a card as fast as one of the 8 servers, so each needs half of the whole time for itself. The cards need 13.4 s.

Figures are from real processes on 32 cores at a load of 40 to 75, one run each, unless marked.

## What the cards showed

`--timeline` prints what each card carried in each second.

| Seen | Cause |
|---|---|
| For the first 6 s the servers took 35 to 55 of 80 MB/s, from three to six nodes. | The first in line held six to eight places, each at a fraction of its own card. A server began with two places, and took seconds to find that it needed eight. |
| In the last 7 s of the write, the servers took 20 to 55 MB/s. | Members went in rounds, and the last round had four or five. |
| The last members ran 4 to 5 s after their cuts counted. | Copies went in order too, so the last got its chunks at the end, faster than its new node could read them. |
| The new site's servers sent a quarter more than its nodes received, and the last chunks trickled for 4 s. | Servers sent to their own nodes with BBR, which overran the queue before a node's card. |

The first two are the regression. Before, all were served at once.

## Options

| Build | Times the limit | |
|---|---|---|
| As found | 1.96, 2.33 | |
| Reno from a server to its own nodes | 1.92 | Kept. |
| And every body is read at once | 2.12 | The cards were full, but the first chunks were whole after 5 to 7 s, and the copy began that late. |
| Nodes [ask for turns](asking-for-turns.md) | 2.04 | Kept for other reasons. |
| Three requests a node at first, four places a server, and copies by their backlog | 1.76 | |
| Two requests, and three places | 1.66 | It saves fewer cuts where nodes are fast. |
| And four fetches a host; or Reno between the sites | 1.67; 1.63 | No gain that shows. |
| Two requests only while the node's card is full, and three places | 1.91 | The servers were busy from the start, but the last round stayed. |
| And the last rounds are served alike, with three places; with two | 1.57; 1.54 | Here a node also took only two turns in its first 0.15 s. |
| Without that start, and with four fetches; also without the limit of two | 1.60; 1.57 | |

**As built:** two places and three fetches, as before. A node takes two turns while its card is full, and starts as before, since the slow start cost fast nodes a saved cut in simulation.
What the dealer's order gains by itself was not measured with real processes.

**How a node knows.** The kernel counts each socket's bytes that wait for the card (`SO_MEMINFO`). They pile up only where the node's own card is the narrowest part. A rate cannot tell that:
members that share the servers look as slow as members with slow cards, so a rule that shared on that evidence would confirm itself. Behind a tunnel, or on loopback, nothing piles up, and nothing changes.
It has been seen only on the lab's cards, and not on a real one.

**When they share.** At least two writes have filled their cards, what is left is at most three times their size, and every deadline would be met at 1/1.4 of the measured rate. Otherwise the order holds.

The write alone, over the cards' limit. Simulated, with the real streams, lines and intakes, and three seeds:

| Members; servers; MB/s of a node and a server | Before | The limit of two | Sharing | Both, as built |
|---|---|---|---|---|
| 16; 8; 10, 10 | 1.40 to 1.54 | 1.33 to 1.37 | 1.14 to 1.17 | 1.09 to 1.12 |
| 12; 8; 10, 10 | 1.42 to 1.53 | 1.39 to 1.47 | 1.23 to 1.27 | 1.17 to 1.20 |
| 24; 4; 5, 20 | 1.60 to 1.64 | 1.49 to 1.55 | 1.22 to 1.39 | 1.22 to 1.24 |
| 64; 15; 300, 200 | 1.15 to 1.20 | 1.17 to 1.29 | 1.09 to 1.13 | 1.10 to 1.12 |

The limit of two by itself had the slow start. Where the notice is too short, three of six shapes saved a quarter of a cut less on average, and one with slow nodes three quarters more.

## Shapes that it was not tuned for

Side by side with `704ebcbe`. The new build also has the turns.

| `storm` with | Before | Now |
|---|---|---|
| `--nodes 12` | 2.46 | 1.67 |
| `--hosts 4 --nodes 20 --rank-mb 24` | 1.87 | 1.60 |
| `--hosts 5 --nodes 7 --card-mb-s 20 --rank-mb 150` | 2.03 | 1.38 |
| `--notice 1.3`: killed unsaved, of 16 | 6 | 5 |
| `--notice 0.9` | 9 | 8 |

**The price.** The first members run again later: after 15 to 19 s, where they took 11 to 14. The mean is about the same. And a server that dies late in such a storm finds all cuts half written.

## What stands in the way of 1.5

Three runs of the final build took **1.51, 1.55 and 1.61** times the limit at a load of 50 to 60, and none was killed. So the regression is gone, and the target is just missed.
The write now ends after 16 to 17 s. The copy runs at 68 to 75 of 80 MB/s and ends 3 s later, and the last member runs 1 s after that.
The bytes are 1.06 to 1.11 times the state, since members that end together each write the 18 MB of libraries that none has stored yet.

**The fourth cut of [a short notice](intake.md) is still not sure.** With three servers, one run saved four, and three runs saved three. In the first, the fourth was stored after 17.9 of the 18 s.
Its cuts named 81 to 88 MB each, so libraries that are written twice are the likely cause. That was not traced.
