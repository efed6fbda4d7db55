# The promise checker's rules

## The promise checker

It judges a record that is taken outside Towline. It reads none of Towline's logs, and takes no epoch, site or copy on its word.

| Witness | Records |
|---|---|
| Each rank | Its birth, and each message that it sends and gets, in a file that no restart rolls back. |
| Users | Each submission, status, checkpoint, hold, signal, cancellation, rerun, revocation, `ls`, `cat`, live output and fetch, with its answer. |
| An auditor | At which sites each acknowledged input, counted checkpoint and final output is whole, by reading and hashing the stores' disks. |
| The lab, or each machine | Each fault, each pilot's end, each daemon's exit, and each second, the ranks that are alive. |

| Promise | Is broken if |
|---|---|
| 1 | An acknowledged job is missing from a later listing, or its inputs are not at two sites. One key makes two jobs. An end is undone, or differs from what `cancel` answered. A job fails through no fault of its own or with a retry left, or has not ended four minutes after the last fault. |
| 2 | A rank starts and lives on without the others, with no fault that reaches its job to explain it. A job is placed in part. A rank starts on a node more often than its job was placed there. A rank gets a message that its own gang's history does not hold. An epoch is used twice. |
| 2, 5 | A rank asks for another's message and gets it after a newer gang has started, or after any rank has gone on from its own gang's checkpoint. |
| 3 | What a rank has got from another, through all its restores, is not a prefix of what that one sent it; or at the end, not all of it. A message is damaged. |
| 4 | Something counts while it is not whole at two sites, unless a fault has just hit its chunks at one. A rank resumes from before a checkpoint that had counted. The output changes, differs from stock `mpiexec`'s, or tells of a run that did not happen. What is fetched before the end is no prefix of that. Reductions differ between runs. A lost copy is not rebuilt. |
| Others | A queue's signal reaches a program. Live output repeats or drops a line. Ranks outlive their job. A daemon exits by itself, unless it has just met its own full disk. A client raises an undocumented error, or a refusal that the record shows to be false. |
| Steering | What is fetched after `checkpoint`, `hold` or `cancel` has answered lacks a step that a rank had printed before the request, and no fault explains it. A held job gets a message. A later fetch is older than an earlier one, or repeated fetches into one directory differ from a single one. A job starts before the one that it needs has completed, or gets other bytes than that one wrote. |
| Files and handles | A rank of `sharer.c` sees a lost update under a lock, two winners of one name, a torn append, stale bytes, a wrong window, a changed pid or inode, or a repeated child. |
| Coupled models | A rank of `coupler.c` has another program's cores, loses a timer, a thread's id or a datagram, or finds a link and its target apart. It gets a user's signal twice, out of order, at another step after a restart, or over 6 s late while no fault holds. `ls` lacks an input. `cat` gives bytes of no true run, or fewer than had counted. A rerun from a checkpoint starts before it. |
| Delivery | A file of `historian.c` arrives twice, while it is open, or from work that is then rolled back. A completed job's destination lacks a file. Reading one that its user has taken gives neither its bytes nor its name. |
| Models that draw at random | The lines and files of `drifter.c` are not those of one run that its ranks lived. Live output, with its corrections, differs from them. A plug-in is taken for another, or loses its state. Repeated fetches into the input directory differ from a single one. |
| On separate machines | A revoked person is served. A chunk or a working directory is left after every job is removed. |

`test_broken_builds.py` edits a copy of the source to break each promise, and requires the checker to say so.

## Campaigns

```sh
python -m benchmarks.faults random DIR --labs 10 --faults 100   # a lab needs about 4 cores and 2 GB of disk
python -m benchmarks.faults lasting DIR --labs 3 --faults 24    # about a minute a fault
python -m benchmarks.faults disks DIR --labs 4 --faults 60
python -m benchmarks.faults steered DIR --labs 4 --faults 12    # also needs Open MPI
python -m benchmarks.faults coupled DIR --labs 2 --faults 24 --at-once 1    # 8 cores; also needs Open MPI
python -m benchmarks.faults drifting DIR --labs 2 --faults 20
python -m benchmarks.faults storm DIR [--foreseen]              # 8 cores, 12 GB of memory
python -m benchmarks.faults failover DIR [--spanning]
python -m benchmarks.faults judge DIR                           # judges saved records again
```

Each prints any breach and a count of what was at stake, and exits 1 on a breach. `DIR` keeps the record and every log.
[performance/faults.md](../../docs/performance/faults.md) has the results.

| Campaign | Does |
|---|---|
| `random` | Four users run jobs and arrays of 2 to 7 ranks, with wildcard receives, mixed sizes, shared files, locks, MPI-IO, windows, threads, spawned processes, scripts, and `--checkpoint files`. Up to three faults hold at once: the lab's kinds, cold starts, damaged chunks, signals to single processes, cancels, and kills aimed at a launch, cut, copy, restore or output commit. Some seeds have 40 s wall limits, and some a lone coordinator. |
| `lasting` | The same load, with one fault at a time that is not healed until every user has finished two jobs. Healing would hide whatever waits for it. |
| `sick` | The same load, on nodes that are full, slow or reach no store, with suspended ranks, hung store servers, flapping sites, and notices while the agent or the coordinator is away. In every campaign, it is a breach if a node is called slow that was not slowed. |
| `disks` | The same load, under faults of disks alone: wiped, rewound, full, with flipped bits, or failing every read with EIO, at all sites at once too. Pilots are killed meanwhile, so that data is needed. |
| `steered` | Three users save, hold, release, cancel and chain jobs, drain sites, and fetch into one directory again and again. Their jobs of up to 11 ranks run uneven collectives on shuffled communicators, under MPICH and Open MPI. Faults come about 9 s apart. With odd seeds, bits flip silently under one site's running store servers; with even ones, every site has a quota. |
| `coupled` | Three users signal, look into, cancel and rerun jobs of two programs with different cores and memory. One user's jobs have 24 to 26 ranks and span sites. The ranks pass uneven blocks through the `v` collectives on 13 communicators, under MPICH and Open MPI, append to a log behind a link, and read it with a static program. Faults come about 5 s apart, with silent damage for odd seeds. |
| `drifting` | Three users run a model that draws at random, loads and unloads plug-ins as it goes, and appends to, rewrites and rotates its inputs. They follow it, and fetch it into its input directory again and again. Between faults of pilots and links, an operator takes a site, a store server, a gateway, an agent or nodes out of `deployment.toml`, restarts one site after another, and then puts it back. |
| `storm` | 80 pilots reach their limit within a minute, and a quarter of them linger. |
| `failover` | Each gateway, agent and store server of a job's site, and the leader, is lost in turn, under the default time-outs. |

The batch sites' nodes write packs, cuts name the unchanged pages of earlier ones, and moving jobs are filled early, all by default. The
count shows the last two.

A seed fixes the workloads and the draws of faults, but not the timing, so a breach is diagnosed from its record.

## On separate machines

The users of `random`, `steered` and `coupled`, but for the widest jobs, run with the same judge over real hosts, whose page caches and clocks are their own. A layout names the machines:

```json
{"users": "desk", "timing": {"lease_s": 5, "patience_s": 12},
 "sites": {"kestrel": {"hosts": ["k1", "k2"], "nodes": ["k2", "k3", "k4"]},
           "marlin":  {"hosts": ["m1", "m2"], "nodes": ["m2", "m3", "m4"]},
           "pool":    {"hosts": ["p1", "p2"], "nodes": ["p2", "p3", "p4"]}}}
```

```sh
python -m benchmarks.machines prepare HOME layout.json       # then copy HOME to every machine
python -m benchmarks.machines machine HOME DIR --name k1 --state /data/state --gap 60 --step-clock    # on each host and node
python -m benchmarks.machines users HOME DIR --seconds 600   # on the users' machine: runs, gathers and judges
```

Use disposable machines on a private network: each holds every credential, shows its stores to any caller on port 7390, and with
`--step-clock` has its clock set wrong. `DIR` has the same path on all of them, on a disk that keeps its contents through the faults.

| Part | Does |
|---|---|
| A host | Runs `towline up`: an agent, a gateway, a store server, and on a site's first host a coordinator. |
| A node | Starts one pilot after another, which the `command` provider lists. Cancelling kills nothing, so any pilot may linger. A node that is also a host writes packs on that host's disk. |
| `--gap` | About that often, the machine kills or freezes a daemon or its pilot, or signals the pilot as a queue does. |
| You | Cut power and links by your own means, and start `machine` again afterwards. `--disk empty` or `--disk older` loses its data: keep that to one site in a run. Run `gather` before destroying a machine. |
| The record | Machines time each other's silences, and measure their clocks against the users'. Notes are put on that one clock. After a host restarts, the auditor reads its disk before the daemons can repair it. |

## What it cannot see

- In the lab, whether data was fsynced: its machines share a page cache.
- It destroys disks at one site at a time, and only once another site holds all that counts. The loss of every copy is tested in
  simulation.
- It cannot see when a site is asked to confirm a root, and takes the last step that the root holds for that moment. Silent damage is excused from one
  lease earlier, since [a site may rely on a check that old](storage.md#what-a-sites-word-means). Under a running server it flips no bit of the index.
- Messages inside collectives, and those of spawned processes, are judged only by their results.
- On separate machines a pack's writer and its server share a local disk. No parallel file system loses power.
- All of its machines have one glibc and one kind of processor, and its programs are C.
- The auditor samples. It misses a checkpoint that is replaced before it looks, and gives a site whose host is down the benefit of the doubt.
