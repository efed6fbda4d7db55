# The main job on separate machines

**Problem.** The lab's five members of four ranks share one kernel, one page cache and one disk. Nothing had shown the planner, early launches and
changed pages together at the real width, or across a real power loss.

| Choice | Why |
|---|---|
| Pilots follow a timetable that every machine reads from its clock | A queue that honoured requests would need a daemon on each node that runs commands on demand. The price: the scheduler never knows of a successor, and `sites` shows refused requests throughout. |
| Ranks sleep through a step of 200 ms | 64 ranks then fit on two cores. It tests width, not the CPU that a cut takes from computing ranks. |
| 2 MB of state a rank | The hosts' disks hold no more. A rank's libraries and buffers add 1.1 MB. |
| The answer is computed again in NumPy | Stock `mpiexec` with 512 ranks on one machine would take longer than the run. It takes 7 s a member, and shares no code with the program. |

## What it showed

One run each: 192 s lost at `dc1f283`, against 288 s at `e28670a`. Seconds lost by each member, in order:

| | Members | Worst cause |
|---|---|---|
| `e28670a` | 12, 58, 63, 69, 108, 117, 186, 288 | 227 s done again or waited out after the cut-off; restores of 30 to 39 s where the copy had gone to another site |
| `dc1f283` | 16, 17, 25, 52, 81, 86, 163, 191 | The cut-off, for both; and two members that stood 41 and 53 s for slots after a notice |

Restores fell from 6 to 39 s to under 5 s, but for the one that had no early launch (19 s). The bytes fell by two thirds, mostly because periodic
copies are rarer: two members ended with no checkpoint at all.

I expected the makespan to follow the mean member. It follows the partition instead. A member whose final cut is at the lost site only has two choices:
wait for the site, or start from its last checkpoint. With rare copies that was the very start, so it waited for 150 s, rightly. What is left to try:
copy more often while links are idle, as they were here for most of the run, and do not stop a job under notice earlier than its cut needs when it has
nowhere to go.

## Why the rate of a cut stopped growing

On those machines, cuts from 1, 2, 4 and 8 nodes counted at 72, 96, 125 and 118 MB/s. The write to the site's own four servers ran at 0.43 GB/s
from four nodes and from eight. A lab in which every network card is slowed to 30 MB/s showed the same shape, and three causes:

1. A byte passed the hosts' cards about 3.5 times, since a copy took any gateway of each site. 430 / 3.5 is 123 MB/s. A store now prefers the gateway on its own host.
2. A checkpoint that a user asked for was written first and copied afterwards. It is now copied while it is written, as a move's is.
3. Large receive buffers let the nodes send past the window of a `Put`, so eight nodes overran two hosts: 11 to 14 MB/s, where the cards allow 60.

| Nodes, with four hosts | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Before, MB/s | 16 to 18 | 24 to 26 | 26 to 33 | 27 to 29 |
| After, at `c6c06aa` | 27 | 43 to 50 | 67 to 78 | 44 to 98 |

That the separate machines had the same causes is inferred from the first sum. They were not run again.
