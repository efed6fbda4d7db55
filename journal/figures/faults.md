# Under faults

[testing.md](../../docs/testing.md) describes the campaigns and the checker. This page has those in the lab; the others ran
[on separate machines](machines.md) and [in the simulation](simulation.md).

Tier: real processes. Each campaign ran once, on a virtual machine of 8 cores (AMD EPYC) with up to two labs. The lease was 4 s, or 8 s in the storm.
**No job was lost, and no completed job had a wrong byte.** Jobs that did not complete were cancelled, were told to fail, or needed such a job.

## The campaigns

Commit `9c2ae3c`. The checker reported nothing.

| `python -m benchmarks.faults` | Faults | Jobs completed | Ranks restored | Messages judged | Checkpoints read from disk |
|---|---|---|---|---|---|
| `random DIR --seed 9200 --labs 6 --faults 80` | 480 | 222 | 753 | 321,155 | 462 |
| `random DIR --seed 8057 --labs 2 --faults 80` | 160 | 83 | 305 | 126,280 | 210 |
| `disks DIR --seed 9210 --labs 4 --faults 50` | 200 | 109 | 248 | 165,414 | 248 |
| `lasting DIR --seed 8078 --labs 2 --faults 8`, and `--seed 9250` | 32 | 331 | 397 | 418,817 | 1,242 |
| `steered DIR --seed 9220 --labs 6 --faults 16` | 108 | 95 | 528 | 209,672 | 229 |
| `coupled DIR --seed 9230 --labs 3 --faults 24 --at-once 1` | 78 | 39 | 437 | 138,092 | 201 |
| `storm DIR --seed 9240` | 80 pilots in 60 s | 24 of 24 | 379 | 214,901 | 98 |

| Campaign | Also had |
|---|---|
| `steered` | 39 requests to checkpoint, 40 to hold and 11 to cancel, of which 21, 7 and 6 could be held to keeping all work. 34 jobs on Open MPI, 27 that waited for another, and 12 rounds of silent damage. |
| `coupled` | 53 jobs of two programs, 11 of them of 24 ranks or more and 13 on Open MPI. 24 signals, 11 reruns, 248 calls of `ls`, 392 of `cat`, and 6 rounds of silent damage. |

### After the last fix

Commit `6871acb` changes only what a restored process's loader remembers. It fixes a breach that was [found on separate machines](machines.md).

| `python -m benchmarks.faults` | Faults | Jobs completed | Ranks restored | Messages judged | Checkpoints read from disk | Reports |
|---|---|---|---|---|---|---|
| `random DIR --seed 9300 --labs 4 --faults 60` | 240 | 116 | 318 | 195,289 | 275 | 0 |
| `disks DIR --seed 9320 --labs 2 --faults 50` | 100 | 51 | 81 | 55,223 | 114 | 0 |
| `lasting DIR --seed 9350 --labs 2 --faults 4` | 8 | 107 | 118 | 153,633 | 519 | 0 |
| `steered DIR --seed 9310 --labs 2 --faults 16` | 36 | 29 | 175 | 69,617 | 67 | 1 |
| `coupled DIR --seed 9330 --labs 2 --faults 24 --at-once 1` | 54 | 33 | 221 | 112,618 | 172 | 0 |
| `storm DIR --seed 9340` | 80 pilots in 60 s | 26 of 26 | 390 | 210,091 | 105 | 0 |

The report, from seed 9311, says that `checkpoint` kept 32 of 45 steps. The scheduler had stopped that job without a cut 0.1 s before the request,
because it spanned too slowly and had only 2 s of unsaved work. So the command lost nothing, but the checker holds it to ranks that were alive 0.3 s earlier.

### With the fixes since `7f5d46f`

Commit `d37e4a5`, two labs at a time on a loaded machine of 32 cores. Both reports are of [an extra copy of a restart file](../bugs/restart-file-gets-needless-copy.md).

| `python -m benchmarks.faults` | Faults | Jobs completed | Reports |
|---|---|---|---|
| `random DIR --seed 9400 --labs 2 --faults 50` | 100 | 58 | 1 |
| `disks DIR --seed 9420 --labs 2 --faults 30` | 60 | 45 | 0 |
| `lasting DIR --seed 9440 --labs 2 --faults 2` | 4 | 69 | 1 |
| `steered DIR --seed 9410 --labs 2 --faults 12` | 27 | 37 | 0 |
| `drifting DIR --seed 9430 --labs 2 --faults 20` | 40 | 40 | 0 |

At `bb437bd`, on the same machine with a load of up to 150:

| `python -m benchmarks.faults` | Faults | Jobs completed | Reports |
|---|---|---|---|
| `random DIR --seed 9500 --labs 2 --faults 40` | 80 | 45 | 0 |
| `disks DIR --seed 9520 --labs 1 --faults 20` | 20 | 16 | 0 |
| `coupled DIR --seed 9530 --labs 2 --faults 12 --at-once 1` | 27 | 18 | 0 |
| `storm DIR --seed 9540` | 80 pilots | 26 | 0 |

At `fa0845d`, which has all the fixes, under a like load. `failover` passed too, with 42 jobs.

| `python -m benchmarks.faults` | Faults | Jobs completed | Reports |
|---|---|---|---|
| `random DIR --seed 9600 --labs 1 --faults 40` | 40 | 36 | 0 |
| `disks DIR --seed 9610 --labs 1 --faults 20` | 20 | 24 | 0 |
| `steered DIR --seed 9620 --labs 1 --faults 12` | 12 | 13 | 0 |
| `coupled DIR --seed 9630 --labs 1 --faults 12 --at-once 1` | 12 | 9 | 0 |
| `lasting DIR --seed 9640 --labs 1 --faults 3` | 3 | 37 | 0 |
| `drifting DIR --seed 9650 --labs 1 --faults 16` | 16 | 17 | 0 |
| `storm DIR --seed 9660` | 80 pilots | 27 | 0 |

## Losing a daemon

`python -m benchmarks.faults failover DIR`, at `9c2ae3c`: the default time-outs, and a job of 7 ranks at one site that checkpoints every 2 s.
**None of the 42 losses restarted it,** and no rank stood still for more than 0.25 s. Times are in seconds, from the
least to the most of 6 losses, or of 3 for the leader.

| Lost | How | A submission is acknowledged | Two more checkpoints count |
|---|---|---|---|
| Leader | Killed | 2.2 to 2.8 | 5.1 to 5.9 |
| | Host vanishes | 2.3 to 2.5 | 5.3 to 5.5 |
| Agent | Killed | 0.9 to 1.2 | 3.4 to 3.9 |
| | Host vanishes | 0.9 to 1.0 | 17 to 18 |
| Gateway | Killed | 1.2 to 1.5 | 3.4 to 4.6 |
| | Host vanishes | 2.2 to 2.6 | 3.6 to 4.8 |
| Store server | Killed | 1.1 to 1.6 | 3.4 to 3.8 |
| | Host vanishes | 5.2 to 5.6 | 12 |

The leader's failover meets its target of 5 s. A cut waits half a lease for a store server that has vanished without a word, since to
give up on one that is only slow would cost more.

With `--spanning`, none of 42 losses restarted or moved the job. Ranks stood still for 1.6 to 2.2 s when a gateway's host vanished, and otherwise for
at most 0.54 s.

## A store server's disk hangs

`python -m benchmarks.hung_store`, three times each on a loaded machine of 32 cores: the seconds that `checkpoint` takes for a job of 64 MB.

| Servers at the job's site | No fault | The first cut after the hang | Later cuts |
|---|---|---|---|
| Two | 1.8 to 2.5 | 2.7 to 5.4 | 0.9 to 2.9 |
| One | 2.2 to 2.4 | 4.4 to 5.5 | 1.4 to 2.6 |

So the hang costs one cut up to 3.4 s. The least is 2 s, the time after which a commit is taken for hung.

## Sick nodes

`python -m benchmarks.sick_nodes lab`: real processes, the default time-outs, and a job of 154 s on two nodes whose checkpoint is 10 s old at the fault. One run each, on a machine of 32 cores with a load of about 50.
The least costs are estimates.

| Fault | The job ends later by | The least that it could be |
|---|---|---|
| A node's disk is full at the launch | Under 1 s | One launch, under 1 s |
| A node reaches no store at the launch | 29 s | 10 s, for which a read rides out a server's restart |
| A node falls to half speed | 31 s | About 12 s: half of one measurement of 20 s, and a move. Four measurements keep a program's own phases from moving it. |
| A rank is suspended | 75 s | 32 s: the limit of 20 s, 10 s redone, and a restart |
| A notice, with the coordinator away for 35 s | 27 s, with nothing redone | 18 s: the outage less a lease, and a restart |
| The same, with the agent away | 27 s | The same |
| The site is cut off for 60 s of every 66 | 135 s | About 110 s, as for one lasting outage: `patience_s`, and 30 s redone |

`python -m benchmarks.sick_nodes ensemble`: the real daemons in the deterministic simulation, one seed. Twelve members of three nodes run at a site of 20. One busy node falls sick, and cannot be replaced.
The target is a makespan within 3% of that on 19 sound nodes. No member failed; with crashes, each had one retry.

| The node | Members of half an hour | Members of 90 minutes (`--steps 5400`) |
|---|---|---|
| Has a full disk, which kills the ranks | +4.9% | +1.6% |
| Has a hung disk | +4.4% | +1.4% |
| Cannot fork | +0.1% | |
| Breaks every launch, and passes its own check | +0.0% | |
| Crashes every program | +2.1% | |
| Runs at half speed | +1.8% | |

The first two miss the target for short members. The member loses its work since the last checkpoint and its place, and the ensemble's last member then starts that much later.

`python -m benchmarks.faults sick DIR --seed 9801 --labs 1 --faults 16` completed 31 jobs and restored 120 ranks. The checker reported nothing, and so no false move for a slow node.

## Not covered

- [What the checker cannot see](../../docs/testing.md#what-it-cannot-see).
- Upgrades, Go and Python programs, Intel MPI, Open MPI 5, S3, limits on time and memory, and real queues met no random faults.
- No job had more than 26 ranks, or ran for more than ten minutes. [ensemble.md](ensemble.md) has wider jobs under chosen faults.
