# Where the main job's time goes

All figures are from real processes on separate virtual machines, one run each, with default settings. The machines' traffic passes tunnels, their speeds
differ by over two times, and up to a third of a machine's processor time can be stolen. `docs/performance/ensemble.md` describes the workload and the commands.

[The last runs](#the-last-runs) have the newest figures.

**How the limit is counted.** It is the member's work, 10 s to start 1,024 ranks on 8 cores, 3 s for each of two moves, and one wait of 15 s for a successor: about 1.07 times the work.
The rig lists that successor another 15 s later, so with its default the limit is about 1.10.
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

**Full size was not run,** since the machine time for it was not left. The second column is the largest run that fitted: it has full size's 45 store hosts and members of 512 ranks, but only
a fifth of its load. Its leader was killed 317 s after the submission, in the storm, and a store host of Kestrel lost its power 25 s later. Three figures in a cell are for half, 90% and the last.

| | An eighth: 38 members, 2 hosts a site, at `97387ffb` | 65 members, 15 hosts a site, two faults, at `a5d932ba` |
|---|---|---|
| Makespan | 643 s | 576 s |
| The work, by the controls' steps; the makespan over it | 513 s; 1.25 | 481 s; 1.20 |
| The work, by the median step; the makespan over it | 480 s; 1.34 | 485 s; 1.19 |
| Jobs that were still on a pilot when it ended | 0 | 0 |
| First placed: half, 90%, last | 7, 7, 7 s (of 38) | 5, 5, 5 s (of 65) |
| First started: half, 90%, last | 15, 17, 18 s (of 38) | 14, 17, 18 s (of 65) |
| First completed: half, 90%, last | 554, 611, 643 s (of 38) | 549, 567, 576 s (of 65) |
| From a cut until it counts | 5.1, 18.6, 25.5 s (of 56) | 3.1, 4.6, 10.0 s (of 101) |
| From placed to running again | 4.3, 9.9, 29.0 s (of 50) | 4.7, 7.6, 13.4 s (of 75) |
| A member's mean seconds | work 512; starting 16; saving 15; queued 13 | work 502; queued 16; starting 15; saving 7 |
| One job's status: half, 99% | 12, 44 ms | 12, 34 ms |
| Control machines | busy 6%; idle 91%; stolen 2% | busy 9%; idle 88%; stolen 2% |
| Store hosts | busy 12%; disk 1%; idle 82%; stolen 5% | busy 8%; idle 89%; stolen 3% |
| Store hosts: mean MB/s | read 25; received 27; sent 22; written 27 | read 8; received 7; sent 5; written 7 |
| Store hosts: core-seconds | store 935; mesh 387; process_api 276; kworker 173; site.gateway 109 | store 2627; mesh 1828; process_api 1667; kworker 1055; site.gateway 558 |
| Computing machines | busy 18%; idle 77%; stolen 6% | busy 23%; idle 72%; stolen 5% |
| Computing machines: mean MB/s | received 3; sent 4 | received 3; sent 6 |
| Computing machines: core-seconds | member 13903; pilot 5741; kdamond. 1648; process_api 899; mesh 787 | member 22371; pilot 9321; kdamond. 2253; process_api 1477; mesh 1182 |
| Mean seconds lost | start 17; stop 8; copy 3; slot 13; restore 6; pauses 11; slow 22; end 1 | start 16; stop 4; slot 16; restore 5; pauses 5; slow 13; end 1 |
| Results that are right, with the controls' | 39 of 39 | 66 of 66 |
| In a cut, until `freeze` | 0.6, 2.6, 4.2 s (of 128) | 0.8, 4.0, 5.4 s (of 225) |
| In a cut, until `root` | 3.6, 11.7, 17.2 s (of 128) | 2.8, 8.0, 9.8 s (of 225) |
| In a later launch, until `processes` | 5.5, 11.8, 28.8 s (of 400) | 3.8, 6.2, 13.2 s (of 600) |

`mesh` is the machines' tunnel, `process_api` and `kdamond` belong to the virtual machines, and `pilot` is the proxies. In the row of lost seconds, `slow` is the time by which steps exceeded the median step.

**Why the last were last.** At an eighth, the last five each moved twice. They waited 7 to 38 s for slots, took 8 to 32 s to restore, and lost 34 to 62 s to slow steps, probably on the computers that had 13 to 17% of their time stolen.
The slowest restores were at a third site, where each chunk was searched for by itself; that was mended before the second run (`reading-ahead.md`). In the second run the last five moved once,
waited 21 to 38 s for slots, and lost 16 to 28 s to slow steps. No copy stalled after the faults: the slowest cut counted in 10 s.

**What stands in the way of 1.12.** The stores are no longer the limit at these sizes, since the hosts are over 80% idle and a member loses 7 to 15 s to saving. What remains is:

- **The wait for a successor is 30 s, of which 15 are the rig's own.** It lists a pilot only 15 s after it has begun, and nothing else tells the agent of its pilots' size and deadline. In the storm that left up to 20 of 65 members without slots.
  [A pilot that the agent has asked for has no such wait](waits-around-a-start.md#the-successor). The review's rig does the same, so it is kept for the comparison.
- **The first step comes after 16 s,** of which 5 to 7 are the submission and about 10 the start of 1,024 ranks on 8 cores.
- **Slow computers.** Nothing moved a member off a machine that was a tenth slower. [That has since been built](planning-for-the-last-member.md), and not run on separate machines.

### One member of its real weight

| | At `ac5b6f4e`, with no pilot at the target | At `69a6d223` |
|---|---|---|
| From the drain until it runs again | It counted after 101 s | **96 s** |
| Plain TCP on the three legs, GB/s | 3.8, 3.6, 3.1 | 3.6, 3.8, 3.3 |
| Its time for 138 GB; the move over it | 45 s | 42 s; **2.3** |
| Its time for the slowest old node's own share | 120 s | 60 s |
| The write ends | Six nodes by 55 s, and two at 100 | 48 s |
| The copy's steady rate, GB/s | 2.4 to 2.8 | 1.5 to 1.8 beside the write, and 1.6 to 2.2 after it |
| It counts, after the last write | 1 s | 44 s |
| The new ranks run, after it counts | | 3 s |
| Store hosts: busy; disk; idle; stolen, over the whole run | 9; 0; 87; 3% | 17; 1; 75; 7% |
| Stores' and gateways' core-s/GB | 8.3 | 8.6 |

- In the first run the rig had drained the target site beforehand, which gave its only pilot back. That run still shows the write, the copy and both read-backs going on together at 0.8 to 0.9 of plain TCP.
  Two old nodes, with nearly half of their processor time stolen, sent 165 MB/s each and made the whole tail.
- In the second, whose result was right, **the copy was the limit, at half of the link.** The target's hosts used 1.3 to 1.8 of their 4 cores while they took the copy, read it back and served the new nodes.
  The cause was not found. The guesses are that one Python process a host cannot do all three at once, or that a few hosts with stolen time held the dealer's fetches. The two runs had different machines, so they do not separate these.

**The next question.** The dealer's fetches now grow under a backlog, a message's chunks travel in one frame, and each server logs where its time goes. Does the copy still fall to half of the link
when the target's hosts also serve the new nodes, and if so, for what do they wait?

| | At `631aa38e`, one run, with the drain after 35 s |
|---|---|
| From the drain until it runs again | **88.8 s** |
| Plain TCP on the three legs, GB/s | 4.5, 3.5, 3.5 |
| Its time for 138 GB; the move over it | 40 s; **2.2** |
| The write ends | 56 s |
| It counts | **59.5 s, or 1.49 times plain TCP.** That is 3 s after the last write, where it was 44. |
| The new nodes are ready: half, 90%, last | 65, 76, 89 s |
| Each new node received | 17.26 GB, so nothing came twice |
| Store hosts: busy; disk; idle; stolen, over the whole run | 24; 2; 69; 4% |
| The same until it counts | 1.4 to 2.7 of their 4 cores busy, and up to 1.5 stolen. The tunnels took nearly as much as the stores. |
| Stores' and gateways' core-s/GB | 10.8, against 8.6 in the run before. The machines were others. |
| The result | Right |

**The copy is no longer the limit:** it kept pace with the write, at 2.4 GB/s, with fetches of 15 to 20 MB and no server's event loop over 0.42 of a core. It now slows the write, which took 48 s before.

**The last 24 s were one new node's.** Five nodes were ready 5 to 6 s after the count. The other three had up to 4 of their 8 cores stolen, and read at 160 to 240 MB/s where the rest read at 300.
The slowest stayed at that rate when the hosts had fallen idle. On every node the rate followed the busy cores, at about 100 MB/s for each, and no node kept many more than three busy while it read ahead.
So what stands in the way is a node's own reading: about 10 core-s/GB with its tunnel, on too few cores at once. Without that tail the move would have taken 1.65 times plain TCP.
The next things to try are more reading threads on a node, and leaving out a node whose reading falls behind while there is a spare. The plain TCP does not say what that one node could have received.

## The last runs

**The questions.** Does the ensemble hold at its full width, which no run since the redesign has had, with the leader and a store host lost? Do the slow nodes' remedy and the shorter turnaround
bring the eighth to its target? And does a node that reads on more cores end the tail of the heavy member's move? Each needs more machines than one, and the eighth goes first.

### Three runs at an eighth

The work is the controls' steps, which leave out the start. The first run had one control, and the others one on each site's computers. Three figures in a cell are for half, 90% and the last.

| | Timetable 1, at `18528a26` | Timetable 2, at `7cb83395` | Timetable 3, at `a9ab3654` |
|---|---|---|---|
| **Makespan** | 625 s | **876 s** | **553 s** |
| The work; the makespan over it | 576 s; 1.09 | 569 s; 1.54 | 476 s; **1.16** |
| The same by the median step | 518 s; 1.21 | 501 s; 1.75 | 463 s; 1.19 |
| Jobs that were still on a pilot when it ended | 0 | **1** | 0 |
| Started | 18, 22, 23 s | 16, 27, 33 s | 17, 20, 21 s |
| Completed | 584, 611, 625 s | 563, 719, 876 s | 522, 543, 553 s |
| From a cut until it counts | 3.6, 7.7, 11.7 s (of 54) | 4.7, 9.8, 18.1 s (of 80) | 8.4, 22.5, 27.9 s (of 77) |
| From placed to running again | 3.9, 7.7, 18.2 s | 3.4, 7.6, 13.2 s | 3.6, 11.4, 19.1 s |
| Mean seconds lost: start; stop; copy; slot; restore; pauses; slow | 20; 5; 1; 13; 4; 9; 8 | 27; 6; 2; 6; 4; 40; 14 | 19; 5; 4; 7; 4; 5; 10 |
| Store hosts: busy; disk; idle; stolen | 10; 1; 84; 5% | 10; 1; 83; 6% | 14; 1; 83; 1% |
| Computing machines: busy; idle; stolen | 18; 75; 8% | 16; 77; 7% | 17; 82; 2% |
| Results that are right | 39 of 39 | 41 of 41 | 41 of 41 |

- **The first run's 1.09 does not meet the target.** Its only control sat on the slowest computers, which is why there are now three. It was also submitted 8 s after the timetable's start in place of 30, and so waited 3 s for its pilots.
- **In the second, one computer had over half of its processor time stolen,** and eight of Marlin's nine computers are in each pilot. Eight members ran at half speed for 300 s, and every spare pilot there was as slow.
  One member's first cut began 7 s before its pilot's end, where cuts took 13 s, and it lost 250 s. That led to [a cut before the last](safety-cuts.md), and to members that take turns on slow nodes.
- **The third had the quietest machines,** so it does not show what those two changes gain. Nobody had to take a turn. The extra cuts nearly doubled the storm's bytes, and the last three members waited 15 to 23 s for their copies.
  After it, such a cut was no longer copied.
- A rank's start was profiled, and takes about 40 ms of a core. A fifth is page faults, and no other part stands out, so nothing was changed. A first submission takes 5 to 8 s on these machines and a second 1.4, probably because their disks are cold.

### Full size

At `1e9fd025`: 300 members and nine controls on 214 machines. The leader was killed 321 s after the submission. One store host of Kestrel lost its power at 345 s, in the storm, **and stayed down.**

| | At `deaa6be6`, from the first table | Now |
|---|---|---|
| **Makespan; the limit is about 511 s** | Stopped at 880 s, with 60 ended | **Stopped at 768 s, with 276 ended.** The rest would have needed until about 1,250 s. |
| The work | 464 s | 480 s |
| Ended: half, 90% of the 300 | Never half | 551 s and 593 s, or 1.15 and 1.24 times the work |
| Results that are right | 60 of 60 | 285 of 285, with the controls' |
| Started | 48, 67, 74 s | 19, 22, 27 s |
| Jobs that were still on a pilot when it ended | 364 | **7,** all after the leader's death. Two went on from the cut before their last, and five lost work. |
| From a cut until it counts | 63, 268, 440 s | 6.9, 20.2, 80.4 s (of 593) |
| From placed to running again | 9, 61, 125 s | 1.8, 20.4, 77.2 s (of 406) |
| A member's mean seconds: working; redoing; saving; starting; queued | 316; 280; 126; 77; 41 | 481; 15; 41; 20; 4 |
| Mean seconds lost by those that ended: start; stop; copy; slot; restore; pauses; slow; end | | 20; 8; 6; 4; 7; 4; 16; 7 |
| Computing machines: busy; idle; stolen | 21; 69% | 24; 71; 5% |
| Store hosts: busy; disk; idle; stolen | 24; 1; 62% | 28; 1; 66; 5% |
| Control machines: busy; idle | | 15; 83% |
| Mean MB/s that a store host sent | 16 | 28, and about 100 at Kestrel in the storm |
| A store server's core-s for each GB that it wrote | 35 | 14 |
| One job's status: half, 99% | 14, 76 ms | 19, 50 ms |

**The target of 1.15 is missed by far, and the dead host is why.** Nothing collapsed: 273 members had ended by 608 s. Of the other 27:

- **24 had a cut that was written and not yet copied when the host died.** A cut is spread over all of its site's hosts, so one dead host of 15 holds a part of every such cut. Each member then waited 165 to 430 s for the host,
  which is [the rule](../docs/promises.md) that saved work is not dropped because a server reboots. Then it redid that work. They were cancelled at 768 s, so no result of theirs was checked.
- **Three were making their last cut at that moment.** It failed, and they redid 120 to 190 s.

The run of 65 members had the same faults and lost nothing, because its copies took 3 s and so hardly any was under way. That run, and a simulator in which no store host dies, made us expect 1.12 to 1.20. That was the wrong guess.

**What stands in the way,** in the order of its cost:

1. **Copies queued in the storm, so 24 were exposed at once.** One server deals all of a site's incoming copies. Its event loop ran or waited for a core 0.8 of the time, a fetch took 0.4 to 0.8 s, and fetches stayed at one chunk,
   since their size follows the rate that they reach. So a site took in 120 to 600 MB/s with its hosts half idle. Restores through that queue took up to 77 s. The stores answered 3.4 million small calls from each other.
   Next: size the fetches from the whole backlog, or have several dealers.
2. **The wait for a dead host doubles the loss.** With slots free, a member could redo its work from the older checkpoint while it waits, and take whichever comes first. That alone would have ended the run near 850 s.
3. **One dead host takes every uncopied cut.** Parity across a site's hosts would cost a fifteenth more, and lose none. Writing each cut to only a few hosts would lose a few.
4. **[The cut before the last](safety-cuts.md) is not copied.** Eight of the 24 had one from 22 to 49 s before the death. Not copying it was decided minutes before this run, from the third eighth, and it was the wrong choice here.
   It stays, since copying it lengthens the queue of the first point, and there was no second run to weigh the two.

Without the dead host the members that were spared suggest about 1.25, still over the target. Their losses are the start, slow computers and that queue.

Two more things showed. Each site skipped two or three rounds of collection, on meeting a manifest that was only on the dead host, and eight hosts' disks of 32 GB were full for a while. By 768 s the garbage had gone, with the host still down.
And reading all results took 93 s, against 5 to 10 s for an eighth of them with no host down.

### The heavy member

| | At `dd43c6b1`: nodes read on all cores | At `9cb9740b`: ranks are also filled before the root |
|---|---|---|
| From the drain until it runs again | 85.8 s | **64.4 s** |
| Plain TCP on the three legs, GB/s | 3.6, 3.2, 3.2 | 4.0, 3.2, 3.0 |
| Its time for 138 GB; the move over it | 43.3 s; **1.98** | 45.9 s; **1.40** |
| Its time for the slowest old node's own share | 64.5 s | 53.7 s |
| The write ends | Seven nodes by about 52 s, and one at 79 | 49 s |
| It counts | 79 s | 62 s |
| The new ranks run, after it counts | 7 s | 2.5 s |
| Store hosts: busy; disk; idle; stolen, over the whole run | 20; 1; 72; 6% | 23; 3; 66; 8% |
| Stores' and gateways' core-s/GB | 9.4 | 8.6 |
| The result | Right | Right |

The runs had different machines, and that is most of the difference. In the first, one old node had 3.2 of its 8 cores stolen, and sent 200 MB/s where its own plain TCP gave 268. No other node can send its memory for it.
What the code gained is clear only after the count: 4.5 s. In the second, the copy ended 13 s after the write, and one target host had half of its time stolen. That was not traced, and is what stands in the way of 1.25.
