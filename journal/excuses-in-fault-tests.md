# The excuses in the fault tests

A reader listed 35 places at 1d6c495b where a fault test excuses something, and judged many wider than the promises. Two aims pull against each other. An excuse should
hold only for a fault that touched that very job, root or site. And no check may fail by chance on a loaded machine, where a lease can lapse with no fault at all.
So the checker of real processes now compares facts, and rules that need a calm machine were narrowed in the simulation, which has no load.

`tests/promises/test_excuses.py` and `tests/coordinator/test_simulation_excuses.py` show on doctored records that the narrowed checks can fail.

| Id | The excuse | Outcome |
|---|---|---|
| D1 | Anything may stay in `.towline-delivery` after a slow end. | Narrowed, and [the product is fixed](bugs/held-up-delivery-is-never-cleared-up.md): the clearing up must still come. Pieces may stay only while an output that was never slimmed may name them. No fault is required, since load can take `patience_s`. |
| D2 | A checkpoint needs no second copy once the output counts. | Narrowed to a job that has completed as the promises define it: a rank has noted its end, none starts afterwards, and it is never again shown as anything but delivering or completed. The product does drop its checkpoints then. |
| D5 | Only the last `hist.index` is compared. | Each version must have whole lines, and extend the one before. Its content is the same in every life, so an uncounted version that is never overtaken still passes. |
| D6 | Arrivals are compared only for `order.*`, and for fetched jobs. | For every job, no life that begins after a file's arrival may write it again. Until a cancel, a `hist.*` must have whole records and at most two versions. |
| D8 | Every refusal is tried again. | `refusal_rules.py` checks against the record those that state a fact: no such job, key in use, withdrawn, not ended, no checkpoint, no such file, lost. "Not now" needs no fault. Any other code needs an earlier one. |
| D9, D10 | Any damage or rot at a site excuses any root there. | The nemesis records the chunks in each file that it hits, and the auditor those of the root. They must meet. The loss of a whole disk, or a hit on an unfinished pack, still excuses each root that was on its way. |
| D11 | A site that the auditor cannot read counts as whole. | Unchanged. It arises only on separate machines, which were not at hand, so a change could not be run. The next step is to count such a site only if a status names it as a holder of that root. The audit at rest has no such excuse. |
| D12 | With a quota, one checkpoint is enough. | Narrowed to a job whose own history says that it made room, from the checkpoint that it names onwards. That was 3 of 17 jobs in one campaign. The history names only the first, so later ones stay excused, as do all if it has a gap. A sampled disk cannot show that the room was really needed: D31 checks that. |
| D13 | Any fault anywhere excuses part of a gang. | Narrowed to the incarnation's own nodes, pilots and agents, to coordinators and links, and to stores for a restore. That still covers 69% of starts in these campaigns, down from 78%. So a new rule has no excuse at all: each incarnation is placed whole. Two cases that other faults used to hide are now allowed: the program's own failure, and ranks that had already ended. [A second pass](#a-second-pass-at-d13) went a little further. |
| D15 | A gang is live only until its last message. | Narrowed: a newer gang used to count only if it got a message itself. Now one note by a rank that was restored from the old gang's checkpoint is enough. A fresh start with no message still does not count, since it may be an older gang that thawed late. Computing stays allowed, as the manual says. These programs write files only right after a message, so the fence on writes is left to `test_nothing_changes_without_a_lease`. |
| D18 | After a planned failure, any reason passes. | The job must show an exit status, or name the job that it needed. |
| D21 | Legs are not judged for gangs or resumes. | They must be placed whole. Their steps have several widths, so starts cannot be counted. `keeps_what_counted` already judges their resumes. |
| D22 | A first signal is owed only after 21 calm seconds. | Unchanged. No promise gives a time, and applying this one to more jobs would fail under load. Counting checkpoints instead is unsound: after a cut for a signal has met trouble, periodic ones may count until it is tried again, and load alone can cause that. |
| D23 | `hold` and `cancel` owe nothing near a fault, or under a quota. | Under a quota, a cancel is excused only if it says `work_lost`. The rest stays: a fault can delay the request until the pilot has gone, and the job then rightly ends from the queue. |
| D26 | A lost coordinator's disk turns eight checks off. | The resumed checkpoint, the order of epochs and both rules on an event's point have no excuse now. That on handlers found [a bug](bugs/lost-disk-lets-signal-come-early.md), and excuses just that. The two on leases excuse only an incarnation whose own commit was lost, and that on copies only one that a commit had given up. New: a checkpoint that a user saw stays listed. |
| D27 | Spared chunks may stay once a manifest has vanished. | Narrowed to the chunks that a server spares for that very root, so a mark that it keeps for any other is a breach. Those chunks may still be another job's garbage: [that bug stays open](bugs/missing-last-files-keep-garbage.md), and no new fix was tried. |
| D28 | `storage`, `gone` and `lost` always pass. | `storage` needs a fault of stores, links or a coordinator's disk, and ends three times `patience_s` after the last fault of those or of a coordinator. `lost` needs damage to what the request needs, or such a lost disk. `gone` needs the checkpoint to be gone. |
| D30 | A copy may be struck off at any damaged site. | A chunk of that root must have been destroyed at that site. |
| D31 | Once a store has been full, the older checkpoint may go. | Only if one has been full since `patience_s` before it was written. It may be skipped only if it went for that reason. |
| D17 | A daemon may exit by itself near a full disk. | Narrowed to a process that met its own full disk. A site's full stores no longer excuse its agents, gateways and coordinators. Nor is a crash by a signal excused, or a process that started after the disk had room again. The 5 s after the fault are as they were. |
| D19 | A leg that names a spoiled file skips all rules on its end. | The file now explains only the failure. The rules on `cancel`, the queue's signals and wrong reads hold. |
| D20 | A put that was not accepted may take effect or not. | One whose refusal says that nothing was put or placed must have no effect, whatever a status says. After any other error its user cannot know, so once or never passes. |
| D25 | A chunk that was repaired during a look passes for one that moved. | Unchanged. Both leave the same index and files, and a look that began a moment later would pass it anyway. To tell them apart, the auditor would have to take the store's word or watch each deletion. |
| The others | | They were judged no wider than the promises, or lie outside these checkers. |

A second reader found two more.

| The excuse | Outcome |
|---|---|
| The delivery crash test allows a second arrival wherever the ledger lacks the naming. | It names the five calls for a crash, and none for a full disk. That showed [a bug](bugs/full-disk-repeats-a-delivered-file.md). |
| A file may come twice after any store's crash, and `earlier-jobs` may always stay. | The store must be at the delivering site. `earlier-jobs` needs a rerun, or destroyed disks at two sites during the job, since a missing checkpoint seals as a loan does. |

## A second pass at D13

The end of an earlier pilot on a rank's own node no longer excuses its start. That gains little: 703 of 1,155 starts lie near a fault that can reach them, where 709 did.
Most are near faults of gateways, links and coordinators, or of their own pilots just afterwards. The record does not say which coordinator led, or which way a launch took, so those cannot be told apart.

So a second rule compares only facts: a rank may start on a node no more often than its job was placed there. Only the loss of a lone coordinator's disk turns it off, since moves may then be forgotten.
It does not compare the time of a start with that of its placement, because a status may lag while no witness answers.

## How it was checked

The new checker was replayed on 28 records, made on a machine with about twice as much work as cores: 428 faults, 436 jobs, 3,252 processes and 2,247 audits.
No narrowed rule raised an alarm. One job failed because the code was rebuilt under its lab. The excuses were seldom needed, by one launch, 16 audits and about 30 errors, so their soundness rests mostly on reading.

About 900 seeds of the simulation ran beside CI's own, 400 of them of the kind that loses a coordinator's disk. They found the bug under D26, and two under rules that were already there: [one](bugs/failing-store-passes-for-full.md) and [another](bugs/branch-misreports-its-files.md).
Seed 20005 showed a first form of D28 to be unsound: an upload that is given up for room may hear of it much later. That refusal now needs only a store that has been full.
The rules for legs were tried only on doctored records, and `benchmarks.final_check` was not run.

A first form of D1 demanded that every piece goes. Reading showed it unsound: an output that was not slimmed still names some.
The simulation's seed 23, with four events, met a flaw of the harness: it warned the proxy of a node that had none yet.

The later changes, to D12, D13, D15, D17, D19, D20 and D27, ran twice in CI's ten campaigns, on a machine with about twice as much work as cores. They also ran in one campaign with a lone coordinator,
one of 45 full disks, one of `benchmarks.final_check`, and 205 further seeds of the simulation. None raised an alarm. No daemon exited by itself in the records that were searched for that,
no leg failed and no put was refused, so D17, D19 and D20 rest on reading and on doctored records. A reader who did not write these changes has read them, and found each stricter than before.

A first form of D15 counted any later start of the same rank. Reading showed it unsound: a rank that was frozen before its first note makes that note after the newer gang's.
