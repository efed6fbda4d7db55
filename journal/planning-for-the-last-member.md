# Planning for an ensemble's last member

Figures are simulated unless they say otherwise, on [the fitted model](true-simulator.md). Tuning used seeds 1 to 18, and the results are on seeds from 101. A mean of 18 seeds is good to about 3 s.

## The problem

On separate machines the mean member lost 60 to 81 s, and the last 91 to 163. The last had moved twice, waited up to 38 s for slots and sat on slow computers. The planner took run time for progress,
so it could not see a slow computer. Once members had outrun their estimate, as all of those did, it no longer knew who was behind, except in the queue for slots.

## What was kept

- **Progress is measured.** The coordinator already heard each job's exchanges a second. `scheduler/paces.py` compares them among kin, and a member's work is its run time less what its pace has cost it.
- **An ensemble that overruns is expected to overrun by as much again.** This serves only to compare members. Pilots are still requested as for an unknown time.
- **A slow gang's nodes are suspect until a faster gang has used them.** Placement weighs a gang by its slowest node, and by its site's speed.
- **A member leaves slow nodes** once a cumulative sum of its losses exceeds both the cost of a move and what noise could give, and the move would pay three times over. The move is a trial.
- **In a crowd, a sixth of a site's jobs measure its storage,** where up to 16 did. No member takes a periodic cut within half an interval of its last cut or its end.

| Makespan in seconds, each row with those above it | An eighth | 65 members | Cuts a run |
|---|---|---|---|
| Before | 578 | 563 | 83; 162 |
| Measured progress, overruns, and faster nodes first | 575 | 563 | 83; 162 |
| No cut just before the end, with the rule for notices below | 574 | 561 | 76; 149 |
| Fewer first cuts | 567 | 561 | 56; 101 |

Only the last step's gain at an eighth stands out from the noise, and it rests on the model's guess that a job is slowed for as long as its cut waits for the store. A first cut also spares the move's cut a third
of its bytes, so the copy takes 0.6 s longer without one.

On fresh seeds, before and after: 573 and 564 s at an eighth, 564 and 562 for 65 members (30 seeds each), and 570 and 567 at full size (5 seeds).

**Slow nodes.** On the timetable no move for pace pays: a pilot's nodes lie on eight computers, so nearly every spare has a slow one too, and a stay lasts minutes. It pays on long runs.
These are 40 members of 4 hours on 44 gangs of four nodes. Each node has its own speed, with a median loss of 0.2% and a sigma of 1.5 (six seeds).

| Nodes' speeds | Makespan over the work: before | After | Moves added |
|---|---|---|---|
| All alike | 1.000 | 1.000 | 0 |
| Lasting | 1.081 | 1.039 | 3 |
| Drawn again each hour | 1.057 | 1.038 | 13 |
| Drawn again every two minutes | 1.025 | 1.024 | 22, which gain nothing |
| Lasting, on requested pilots of two hours, of which none is kept spare | 1.068 | 1.060 | 4 |

**On real processes** (`python -m benchmarks.sick_nodes members`, one run each, at a load of about 100 on 18 cores), seven of eight members ended after 429 s. The eighth was on a node throttled to 0.8.
It ended after 561 s before, and after 456 s now, with one move at 114 s. No other member moved. The seven took two periodic cuts each, where they took three or four.

## What lost

| Idea | Result |
|---|---|
| A member that is behind and finds no slots takes those of one that is ahead ([patch](alternatives/laggards-take-slots.patch)) | 589 and 565 s against 575 and 563. With a lead of three moves and only for the last tenth, 569 and 566 against 567 and 561. With successors 60 s later, 637 against 626. The added moves load the stores in the storm, and the member that gave way becomes the last. |
| A member that is behind may leave for free slots 60 s early | 569 and 561 against 568 and 561. When it matters, no slot is free. |
| A member under notice that has outrun its estimate runs on, in case it ends in time | At most 1 s, for a later and riskier cut |
| A move for pace need pay only 1.2 times over | No change at full size |
| Only a standard error guards against noise | With 15% of noise a member moved once in 8,000 measurements. The cumulative sum's threshold now grows with the noise. |

**The wrong guess** was that the last member's wait could be shared out. The waits follow from the timetable. Counting only the seconds in which there are fewer pilots than members, the mean member must stand still
for 7 to 9 s, and for 15 to 18 s if each pilot is left 12 s before its end, as it is. It stands still for 16 to 20 s in `stop`, `copy` and `slot`. So the planner fills the slots that there are.
Each second off that margin would gain 0.7 s. It was left alone, since real cuts took up to 10 and 17 s.

## Full size

The model gives 567 s (560 to 582), which is 1.18 times the work of 480 s. A control member would lose about 16 s to the same computers, so that is 1.14 times its time. Nobody is killed unsaved.
The last members lose 28 s to slow computers, 24 to the wait for slots, 15 to the start, 10 to the move and 4 to pauses.

| If | Makespan |
|---|---|
| Successors get work 3 s after their start, and not 16 (3 seeds) | 557 s |
| The stores reach only 0.3 of plain TCP (3 seeds) | 610 s, and still nobody is killed |
| The last member starts after 49 s, as on an earlier build | About 30 s more, worked out |

So the stores have room, and the limits are the computers, the gap between pilots and the start. The start is the least known. A decision takes under 10 ms in 99 of 100, and 0.1 s at most, as before.

## `heavy` and the five small members

Both targets are still missed, and nothing was changed for them.

In `heavy`, Marlin's uplink is full: it can keep about 8 of its 13 places running. Kestrel's pilots stand idle for 13% of their lives, mostly while their next job's copy travels.

| Tried | Mean member, hours |
|---|---|
| At most 8 members at Marlin, so that others wait ready for Kestrel's and Petrel's slots | 148.0, 153.0, 153.2 and 148.5, against 149.9, 154.7, 151.2 and 150.6 on the same seeds. Those slots are then 95% used, but Marlin runs only six, and more restores cross a link. |
| At most 9 | 149.1 against 149.9 |
| Plan departures for 0.55 of an uplink, and not 0.9 | 152.2 against 149.9 |

The mean member alone is above the target of 147 h. In three of the five seeds that were looked at, the makespan was 14 to 17 h more than that. In the two that were traced, a member of Petrel with 20 h of uncopied work was being copied,
or crashed, while Petrel's storage was lost. Its uplink spends three quarters of its time on moves, and has no room for a copy in the middle of a stay.

Of the five small members, three make three moves, each of which needs 4.8 s of the link. With the start and the end that is 17.9 s, above the target of 17. Two moves each would need the pilots' time to the last percent.
