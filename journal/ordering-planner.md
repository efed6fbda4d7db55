# The planner orders, and no longer rations

Figures are simulated unless they say otherwise. The machine ran at a load of 50 to 120, which left CPU for few seeds.

## The problem

On separate machines the main job took 1.5 times its work at an eighth of its size, and collapsed at full size: 364 times a pilot's known end killed
a job that was still on it, while the store hosts were 62% idle. The planner admitted cuts and copies by a bandwidth that it learned from those that it
had admitted. One transfer fills only a part of a site of 15 hosts, so it believed in a tenth of the links' rate, and never tried more. Jobs were also
stopped up to 200 s before their pilots' ends with nowhere to go, and 247 cuts were written for 56 moves.

The simulator showed none of this, since a site was one pipe that any transfer filled.

## First, the simulator

It now has store hosts of uneven speed, a limit on one transfer, the read-back of a copy, costs for each rank, stores that serve in the order that they
are given, and writes that share a store if they are given none. It reports progress every 2 s. A job reports its memory, which may be far more than its
cut, and after a change of leader it does so only after minutes. `benchmarks/timetable.py` is the real run's timetable.

Its costs are what the stores *should* reach: plain TCP's rate at each host, 300 MB/s for one transfer, 13 s to start and 4 s to restore. With those, the
old planner takes 1.16 times the work at an eighth and 1.26 at full size, and nobody is killed. So the collapse needed the slow stores too, and the
simulator does not reproduce it.

Two of its costs changed in ways that move the heavy traces. The read-back doubles what a copy takes of its target's hosts, although waiting nodes really
take some of that. And the share of a link that goes to the last in line fell from 0.1 to 0.02, since a real copy keeps 0.99 of it.

## The design

- A departing job's cut goes to the stores at once, with its pilot's end and the work at stake. So does a stopped job's copy, due when its wait would
  begin to delay the ensemble. `Reorder` raises a cut whose deadline has come near, and keeps a copy that has begun from being overtaken.
- Periodic cuts and copies are still paced, by what the stores report and not by a rate. A cut that waits in a queue only grows stale.
- Estimates follow the reported rates, by a moving geometric mean. They decide when jobs must begin to leave, and which link a copy takes.
- A job leaves early only for slots that exist, or for a queue that is known to grant requests. Free slots go first to those who must leave sooner.
- A job under notice runs on, and one that was cut too early goes on, while it has nowhere to go.

Deleted: the limits on writes and on copies to an uplink, the trials of a second copy, `would_do_harm`, the planner's own choice of whom to save, the lower
urgency of rescues that had time, the pausing of periodic copies, the yielding and overdue copies, and holding restores back during a storm.

## What each step gave on the timetable

Times the work. Each row adds to those above it. Rows have three to six seeds, which differ by up to 0.06, and changes that share a row were not measured apart.

| Change | An eighth | Full size |
|---|---|---|
| The old planner | 1.159 | 1.263 |
| Ordering, running on, taking back, and fewer periodic cuts (213 cuts a run fell to 78) | 1.134 | 1.176 |
| A margin of 1% of a pilot's life, not 2%. First cuts go 16 at once. No move to a pilot that ends sooner than the job's own | 1.160 | 1.165 |
| First cuts after 30 s, not 90. A lone write lowers an estimate only if it is far below it | 1.166 | 1.135 |
| A fault of the simulator: first cuts shared the store although they had an order, and looked 26 s long. With it, the leader is killed in the storm, and jobs report 6 GB of memory | 1.112 | 1.155 |
| A queue counts as quick only once it has started a request | 1.110 | 1.121 |
| The first write to finish stands for its siblings'. A first report without a rate is ignored | 1.117 | 1.106 |

On fresh seeds 11 to 15 the final planner gives 1.124 and 1.113. With hosts at 0.4 of that speed, the last row gives 1.22 and 1.19, and still nobody is killed.

At an eighth, the rest is the timetable's. A slot is of no use from the cut until the successor has joined, about 32 s, and there are four to spare. The last
member is one that waits that long and then meets a second wall limit just before its end. Taking the slots of a member that is ahead was considered and not built:
that one would lose a move and the same wait.

On real processes, four members behind a link that falls to a twentieth all ran again after 28 s, where one of four did after 116. Six behind two links lost
1.30 times the least, where they lost 1.7. Each is one run.

## Wrong guesses

- **Removing the limits does not end the self-confirming estimate.** Departures are paced at 0.6 of the estimate, so they never exceed it. At full size it stayed at
  1.0 GB/s of 3.0, and jobs left 200 s early. Hence the first cuts go at once until some have to wait, and only a waiting write, or one that alone used to fill the storage,
  may lower it.
- **"These writes could fill it, and do not" looked like proof.** It was judged by the best rate that a node had shown. Hosts differ by two times, so four usual writes
  pull the estimate down to their sum, then two do, and then one. The simulator showed the start of that slide.
- **An estimate still cost work.** A job gives up a cut that would queue for longer than it takes to redo. Copies that got only a trickle pulled a link's estimate down, and
  members of `heavy` gave up 5 to 19 h each. That rule now uses the link's best rate, and a waiting copy's rate counts for nothing.
- **A restore over a link has no deadline,** so in the simulator it starved behind all copies: `heavy` took 184 h. It is now due when it begins.
- **A job's memory is no guide to its cut,** which can be a tenth of it. Jobs are left out of the plan of departures until one of their kind has been cut, and the next
  leader is told the sizes.
- **Young's rule was right about the 247 cuts, given its first guess** of one crash a day for each pilot, and 300 members of whom any would delay the end. Until a crash
  is seen, an ensemble now assumes one in 30 days. Dividing the learned rate by 30 instead cost `storm` 0.15 h, since a long run has already learned that crashes are rare.

## The long traces

Both planners on the new simulator. The new one's single seeds predate its last two changes, to the guess at crashes and to early copies.

| Hours: makespan; mean member | Seeds | The old planner | The new one |
|---|---|---|---|
| `heavy` | 11 to 13 | 158.0 (148.4 to 171.9); 148.1 | 155.5 (152.0 to 157.6). Shortly before, on 11 to 14: 154.2; 150.3 |
| `heavy` through store hosts | 11, 12 | Not run | 212 |
| `heavy_sparse` | 11 to 13 | Not run | 134.0 |
| `login_node` | 11 | 66.3 | 65.0 |
| `ensemble`; `modest_io`; `heavy_legs` | 11 | Not run | 32.0; 36.9; 132.5 |

The difference on `heavy` is within its noise. The old planner took 158.8 h on seeds 1 to 3 even on the old simulator, so the published 146 had lucky seeds as well as low costs.

## On separate machines

One run at an eighth took 643 s, which is 1.25 times the 513 s of its control members. Nobody was killed, where seven had been, and 128 cuts were written for 50 moves.
The simulator's 1.11 is 11% lower. The last members lost 34 to 62 s to slow machines and up to 32 s to restores at a third site. They waited up to 38 s for slots,
and their next pilots were placed 15 s after they had begun, which is when the rig's queue first lists them. The simulator has neither slow machines nor that delay.

That run, and a storm on one machine, led to two changes. A rescue's copy had been held back until its write ended whenever the link was booked, which left the link
idle: giving it at once took that storm from 37 to 25 s. And all members had outrun their `--time`, after which they got slots in order of submission, and now do by progress.

An earlier build of this design, whose code was not kept, gave 155.8 h on `heavy` against 149 for the old planner at its costs (234 against 217 through store hosts), and 1.26 times the work on the real eighth.

## Open

- `heavy` is bound by Marlin's uplink. Its mean member waits 19 h for copies, where it waited 17. Ordering copies early was not tuned on it, for want of CPU.
- A member that leaves Petrel as its storage is lost still redoes up to 20 h.
- Five small members make three moves with either planner, and lose 21.6 and 21.5 s (20 seeds). With preemptions they lose 51 and 49 s. One run on real processes lost
  37 s, at a load of 50, which stretched one member to a fourth move.
- A full-size run still writes about two periodic cuts a member. [A later entry](planning-for-the-last-member.md) takes up this and the first point.
