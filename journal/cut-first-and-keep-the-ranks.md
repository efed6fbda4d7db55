# Cut first, and keep the ranks

**Problem.** An ensemble ends with its last member. An eighth of the main job took 1.13 times its work with no fault, and 1.65 after three short faults, because one member was killed unsaved.
At full size one dead store host put 24 members at about 2.6. With no fault at all, a job that had grown since its last cut missed its notice.

An estimate was what protected the work. One cut was timed from a guessed size, a guessed end or a back-off. [The cut that should have covered a wrong guess](safety-cuts.md) had nine ways to be skipped,
was called off by the last cut, and was not copied. And the ranks, which are a cut's only other copy, were killed as soon as it was stored.

## The rules

1. **A job runs on towards a known end only behind a cut that was taken for that end, and that cut is copied** (`scheduler/transfers/first_cuts.py`).
2. **Ranks stay parked until their last cut counts,** or until their pilot has no time for another. If a server that holds it goes, they are cut again (`parked.py`).
3. **A stopped job waits for a stuck cut no longer than the work in it took,** and holds nothing meanwhile (`scheduler/stuck_cuts.py`).

So when an announced end comes, the job's counted checkpoint is at most one lead old. That holds while a site can copy a storm's cuts within the lead.

## Options

| Option | Verdict |
|---|---|
| Keep the ranks, and nothing else | Needed, but not enough. The main job's members run until 10 s before their kill, and a vanished host is noticed only after up to 15 s. |
| **Also copy the earlier cut** | Chosen. Most members took that cut already, so only its copy is new. |
| A second copy within the site ([patch](alternatives/second-copy-within-the-site.patch)) | Rejected. With it four members ran again 15 to 17 s after a host's death and redid nothing, but that lab had slow links and fast stores. The main job's limit is the source's hosts, which it loads twice as much as the real copy does. Sent from the node, it makes 138 GB take 98 s of a notice of 120. It doubles the room, and saves no job that is killed unsaved. It has not been measured on limited hosts. |
| Parity | Rejected. It needs a new format, reader and collector, for one kind of fault. |
| A cut on few hosts | Rejected. Some member is always on the dead host. |
| Redo the work while waiting | Rejected. It needs a cut that counts after the next epoch is stored, against promise 4. |
| Deadlines from reported sizes | Rejected as protection. What the first cut took times the last. |

## What it gains

Real processes on one busy machine, one run each, with `lease_s` 4. Four members of 48 MB have about 70 s of uncopied work, and their copies take 16 s in all.

| A store host dies | Before | Now |
|---|---|---|
| 3.5 s after the notice, with slots elsewhere | The worst stood still for 87 s and redid 60. | It stood still for 31 s, and none redid work. With the default lease it was 34 s. |
| 4 s before the kill, with nowhere to go | The worst lost 104 s of work. | Just after the kill, no checkpoint was over 30 s old. |

## What it costs with no fault

Simulated with `benchmarks.timetable`, as the mean of ten seeds and the worst:

| | Before | Now |
|---|---|---|
| An eighth of the main job | 557 s; 571 | 552 s; 569 |
| The same, with hosts at 0.7 | 570 s; 617 | 561 s; 583 |
| A fifth | 547 s; 567 | 549 s; 570 |

The traces, as the makespans of seeds 1 and 2 in hours, and the mean goodput. Two seeds of one build differ by up to 12%, so only `modest_io` shows a clear change.

| Trace | Before | Now | Goodput |
|---|---|---|---|
| `storm` | 9.29, 9.26 | 9.30, 9.27 | 0.969 to 0.968 |
| `ensemble` | 32.24, 32.16 | 32.35, 32.30 | 0.979 to 0.978 |
| `modest_io` | 38.41, 38.06 | 39.81, 39.87 | 0.879 to 0.842 |
| `heavy` | 161.3, 164.2 | 161.7, 158.3 | 0.758 to 0.767 |
| `heavy_legs` | 136.9, 134.8 | 136.8, 136.9 | 0.913 to 0.911 |
| `login_node` | 72.7, 64.1 | 65.9, 69.6 | 0.641 to 0.650 |
| `short_pool` | 150.0, 152.2 | 147.5, 149.6 | 0.797 to 0.812 |
| `cycles` | 85.7, 88.2 | 85.9, 87.8 | 0.888 to 0.868 |

So **slow storage and links pay about 4%.** `modest_io` takes a ninth more cuts, and its parked ranks hold their pilots while copies queue. How much each of those costs was not measured. `ensemble` sends 8% more between sites.

With real processes, a job that moved on a notice stood still for so many seconds. The runs alternated, on a machine with a load of 50 to 200, and the new build had that day's other fixes too.

| Each rank's state | 27477069 | Now |
|---|---|---|
| 4 MB | 1.17, 1.22, 1.30 | 1.20, 1.13, 1.39 |
| 200 MB | 2.31, 2.45, 2.98 | 2.56, 2.39, 3.51 |

### On a quiet machine

`27477069` and `ed743a95` ran in turn, three times each, on 32 idle cores. Nothing had been tuned to these inputs. `ed743a95` has the other fixes of its release too.

| Seconds | 27477069 | ed743a95 |
|---|---|---|
| Standstill of a planned move, 3 ranks of 6 MB at 80 MB/s | 0.91, 0.93, 0.77 | 0.81, 0.85, 0.76 |
| The same, 6 ranks of 160 MB at 400 MB/s | 3.65, 3.77, 3.71 | **5.20**, 3.68, 3.93 |
| Standstill of that job after an unwarned kill | 1.04, 0.98, 0.93 | 0.94, 1.01, 0.90 |
| Makespan of five members with 97 s of work, on pilots of 40 s and more | 117.5, 112.9, 112.1 | **118.4, 122.4, 121.0** |
| What the simulation says of that run | 113.2, 112.7, 112.6 | 115.4, 115.4, 115.5 |
| Gigabytes sent between sites in it | 3.6, 3.6, 3.6 | 6.9, 7.1, 7.9 |

The moves are `python -m benchmarks.move --rtt-ms 30` with those sizes. The ensemble is `benchmarks/ensemble.py --stock-steps 100 --steps 2400 --seed 11 --wall-s 40`. The move of 5.20 s was not traced.

So **where the link is the limit, the ensemble's median makespan is 7% longer, and it sends twice as much.** That is over the 3% that was accepted, and the simulation shows only 2.5%.
Each member took 4 to 6 checkpoints for its two moves, where it had taken 2 or 3. Its stops and copies took 12 to 21 s, where they had taken 10 to 11.
The likely cause is that a first cut is nearly as large as the last, and that the last cuts' copies share 60 MB/s with the first cuts' copies. The two were not timed apart.
The rules stay, since they are what bounds the loss after a fault. No way to shorten this has been tried yet.

## What was tried on the way

- **A first cut for every job under notice whose own write fits twice.** In the bursts of `ensemble` (seed 1) the storage cannot take two cuts of each, and ranks that run on write more slowly. 41 members were killed during their first cut,
  and announced ends cost 15,400 s of work, against 9,800 before. First cuts now have places in the site's order of writes, and a job whose place has passed is parked at once. That left 8, and 12,600 s.
- **Stopping a displaced job as soon as its cut is stored.** An existing test lost 92 steps, since that cut built on a damaged one which only the copy reads back. Such a job still keeps its ranks, so `builds_on_uncounted` stays.
- **A last cut's copy overtakes the first's.** The planner added the old rate of the one to the new rate of the other, and believed in 8 to 9 MB/s on a link of 6. An overtaken copy's rate is now dropped until it is reported again.
- **A new leader unparks the ranks that it inherits.** With rule 2 they are often parked behind a stored cut, and were cut again in their pilot's last seconds. They are now stopped if that pilot ends within a lease.

## What was left

- A job whose write takes over a minute takes no first cut before a wall limit. Its copy would take far longer than any lead, and the last cut's would queue behind it. Its last cut has twice its write and 3 minutes.
- A job that reaches a boundary between its steps in time takes no first cut, since an image would make it miss that boundary.
- The head start of a small move (`head_start_s`) stays. It is a cut ahead of the last too, but it is for jobs that have slots, which take no first cut. What a small move would lose without it was not measured.
- The lead watches the holders of a parked cut, and tells of a quiet one within seconds. A swamped host looks quiet too, so that word is taken only once for a move. A first cut and a second try rely on the leader's probe, which takes up to 15 s.
