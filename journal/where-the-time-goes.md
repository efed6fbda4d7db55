# Where the main job's time goes

All figures are from real processes on separate virtual machines, one run each, with default settings. The machines' traffic passes tunnels, their speeds
differ by over two times, and up to a third of a machine's processor time can be stolen. `docs/performance/ensemble.md` describes the workload and the commands.

**How the limit is counted.** It is the member's work, 10 s to start 1,024 ranks on 8 cores, 3 s for each of two moves, and one wait for a successor: about 1.07 times the work.
The copies that the moves need would keep the links busy for under a tenth of the time. For one heavy member it is the time of plain TCP on all three legs of the move at once.

## At `deaa6be6`

These two tables come from the review of that commit's limits, which a model made before this round of work. They are copied here, and were not measured again.
Its rig is the one that `benchmarks/wide_ensemble` grew from.

| | An eighth | Full size |
|---|---|---|
| Members; nodes; store hosts a site; machines | 38; 336; 2; 37 | 300; 2,640; 15; 214 |
| **Makespan; the limit is about 495 s** | **699 s** | **Stopped at 880 s, with 60 ended** |
| Results that are right | 38 of 38 | 60 of 60 history files; stdout was not compared |
| Started: half, 90%, last | 16, 22, 22 s | 48, 67, 74 s |
| Ended: half, 90%, last | 612, 682, 699 s | Never half |
| Jobs that were still on a pilot when its announced end killed it | 7 | **364**, of which 110 before any other fault; 135 restarts were from the start |
| From a cut until it counts: half, 90%, last | 16, 55, 89 s | 63, 268, 440 s |
| From placed to running again | 5, 21, 33 s | 9, 61, 125 s |
| A member's mean seconds: working; redoing; saving; starting; queued | 491; 9; 29; 23; 62 | 316; **280**; 126; 77; 41 |
| Computing machines: busy; waiting for a disk; idle | 16%; 0; 79% | 21%; 0; 69% |
| Store hosts: busy; waiting for a disk; idle | 22%; 1%; 63% | 24%; 1%; 62% |
| MB/s that a store host sent; what plain TCP sends | 32; 353 | **16**; 196, from 78 to 285 |
| A store server's core-s for each GB that it wrote | 9 | **35** |
| One job's status: half, 99% | 7, 56 ms | 14, 76 ms |

The machines' shares are up to the 90%, or to the end of the run. At full size the leader was killed at 497 s, and one store host at 557 s.
At an eighth, the five last members each stood for 86 to 150 s without slots, and some had been stopped over 200 s before their pilot's end. At full size the last had lost their work again and again.

One member of its real weight, 512 ranks of 256 MiB, was drained between two sites of 12 store hosts. Plain TCP needs 58 s for its 138 GB, and it stood still for 472 s.

| Phase | Ends at | What the machines did |
|---|---|---|
| Freezing | 1 s | |
| Writing and copying | Half of the nodes by 344 s, the last at 392 | 350 MB/s in all. Nodes were 92% idle, and hosts 72 to 78%. |
| Reading back, at both sites | 419 s | Each site read all 138 GB, with the link idle. |
| Restoring | 472 s | The new nodes had fetched 31 GB early, and then fetched all 138. |

The machines mostly waited, so the remedy is to change how they coordinate, and not to give each less to do.

## An earlier build, whose code was not kept

The redesign was built once before. That build failed its CI by chance and was lost, so nobody can repeat these figures. They are here because they steered the second build.

| | An eighth | Full size, with the leader and a store host killed |
|---|---|---|
| Makespan | 575 s: 1.12 times the controls' time, and 1.26 times the work by the median step | 286 of 300 had ended at 855 s, all rightly |
| Killed unsaved | 0 | 3 |
| Last start | | 49 s |

The heavy member moved in 84 s, which was 1.51 times plain TCP as measured in the opposite direction. 11 s of that came from filling new ranks only once the cut's root was written.

- After the two faults, all copies on a link waited for 2 to 5 minutes and then ended together, with the hosts idle. The cause was not found. The same faults with 15 hosts a site and members of 64 ranks did not show it.
- Three jobs never ran again, and showed no trouble, because the coordinator counted a try that was never answered as hopeful for ever.
- One job was placed on a pilot with 11 s left, from a stale claim.
- A byte cost twice the processor time with 16 hosts as with 2, from small calls that went to every server.

## After the redesign

**The questions,** which 32 cores cannot answer. Does the new planner's simulated 1.11 hold with real ranks on uneven machines? How near to plain TCP does a member of its real weight move?
And at full size, do copies still stall after the leader and a store host are lost?
