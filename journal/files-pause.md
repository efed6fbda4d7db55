# The pause at a cut: catch up before parking

With 20,000 files the pause was 36 to 65 ms, against 19 to 24 ms with none, although the files' own steps were short. Figures are
from real processes on two nodes (`benchmarks/files.py pause`), on 32 busy cores.

## Where the time went

Each step was timed on each node, by the clock and in processor time of the event loop's thread. Three runs of each, load about 22:

| Step, ms | Empty | 20,000 files |
|---|---|---|
| Park, first node | 2.0 to 2.5 | 1.9 to 2.4 |
| Park, second node | 1.9 to 2.6 | 19 to 44, of which 16 to 39 on the processor |
| Settle | 0.5 to 1.0 | 0.6 to 0.9 |
| Freeze, nearly all of it the ranks' memory | 15 to 28 | 17 to 32 |

Parking costs 1 ms of processor time, so the second node's loop was busy with something else: placing the files that the first
node's ranks had just created. Parking needs several turns of the loop, and each turn also applies 32 changes. With the cut ordered
0.3 s later, the processor time in parking was 1.0 to 1.5 ms again. So the pause followed the backlog, not the directory's size.

Wrong guesses: the collector (passes of 7 to 46 ms, but none inside these pauses), storing (it starts after the release) and the
ranks' memory. Timing only the files' `settle` had misled us: the backlog was gone by the time it ran.

## Options

- Give parking priority over applying changes. Not built: the same work would move into `settle`, still inside the pause.
- Let each node catch up by itself before it parks. Not built: the other nodes' ranks would wait, parked, meanwhile.
- **Chosen:** the lead asks all nodes to `CatchUp`, and parks them only when all have answered.

| Median (range) of three, ms; alternately, load 15 to 20 | Empty | 20,000 files |
|---|---|---|
| Without | 20.9 (20.7-21.6), 22.9 (21.4-24.6) | 49.2 (35.7-50.8), 36.9 (32.3-38.3) |
| With | 19.5 (18.1-22.5), 20.8 (19.0-22.6) | 23.6 (20.5-26.5), 22.3 (21.3-23.2) |

The work is moved, not saved: a cut starts later by the backlog and a round trip to the farthest node. Changes made after the
request still fall in the pause. A cut that waits for a restart marker skips the step, as it must not miss its moment.

## The pause against the first release

| Directory | `069d785`, ms | `e28670a`, ms |
|---|---|---|
| Empty | 26.5 (25.2 to 27.6) | 22.0 (17.4 to 25.3) |
| 20,000 files | 23.9 (22.5 to 26.8) | 17.8 (16.8 to 21.1) |
| 1 GiB in one file | 23.5 (23.3 to 26.1) | 24.0 (22.5 to 24.5) |

Over all nine cuts the median is 3 ms **longer than at `e28670a`**. A file of 10 GiB, last measured before that commit, added nothing.
