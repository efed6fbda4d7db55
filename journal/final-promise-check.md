# The last check of the promises

A model that wrote none of Towline listed the promises below from the design, the interface, the round's requirements and the manual, before it read the existing checker.
[The earlier check](promise-check.md) had no batch scripts, datasets or puts, and no campaign reached [copies that nodes carry](data-path.md). This one adds them.

```sh
python -m benchmarks.final_check DIR --seed 9302 --duration 240
```

That takes about six minutes. An even seed has three coordinators, and an odd one has one. It exits 1 on a breach, and 3 if the run was too thin to reach something, such as a restored leg.
`--judge` judges a seed's records again. A seed does not fix the timing.

## The load

Two labs run at once. Each has three sites on libfabric's `shm`, a lease of 6 s and a patience of 12 s.

**Members.** Three users submit Slurm scripts of one to three legs. A leg has two `srun` steps of 2 to 7 ranks, and submits the next with `sbatch`, either between them or at its end. A third of the members have `--checkpoint files`.
The ranks flood one rank a round, and read a dataset of which a few files get most reads, also through handles that stay open across cuts. Their history is delivered, and later legs read it back.
Each member has new forcing, with one file at one site only. Once it is acknowledged, its user purges or rewrites up to five files at one site or the other, with the old size and time, and now and then both copies of one.
The users put files, hold their jobs and fetch checkpoints. Three older kinds of user run beside them: one signals and reruns coupled jobs, one takes delivered files away, and one saves, cancels and chains jobs and drains sites.
Up to four faults last at once. One in six is a sickness, and one in six is an attempt at an empty, old or damaged disk.

**Carried.** A job of 230 MB is moved over links of 25 MB/s again and again. Up to 4 s after its next node has begun to fetch, a fault strikes that node, its site or the source.

## The promises

| Promise | How it is checked | Verdict |
|---|---|---|
| An acknowledged job is never lost, and ends | Every listing has it, and it has ended once the faults are healed | Held |
| A repeat under a key gives the same job, and anything else is refused | Everything is submitted twice, and each member again with another variable | Held |
| `status` never takes back a job, a checkpoint or an end | Each answer against the one before | Held |
| Ranks start only as a whole gang | The ranks' own notes, for jobs that are not scripts | Held |
| One live incarnation, never split, and no message of an older epoch | Gangs are worked out from the notes, for steps too | Held |
| Each message comes once and in order, also over libfabric | Each receiver's list against its sender's | Held |
| What counts is whole at two sites, also if a node carried it | An auditor hashes the stores' disks with its own code | Held |
| A restart resumes from the newest checkpoint | By the notes. For legs, files that name their writer must be a prefix of the final ones in each checkpoint that was fetched | Held |
| Output is committed once, and equals an uninterrupted run's | Each leg's stdout and files against the script under bash and stock `mpiexec` | Held |
| A lost pilot or a sick node never fails a job or reaches its script | Legs have `set -e` and no retries | Held |
| `sbatch` submits once, prints the new job's id, and that job starts from the caller's final directory after its end | One id for each leg's name, equal to the printed one; the ranks' births; the files | Held |
| With `--checkpoint files`, a lost step runs again on the files that it first found | The same comparison with stock | Held |
| A job reads a dataset's bytes as at submission, or fails and names the file | The bytes feed the ranks' state, and the copies are spoiled | Held, but see the last section |
| A file is delivered whole, once, only from counted work, and before `completed` | Each new inode at the destination is hashed, and files name the process that wrote them | Held |
| A dropped file gives its bytes or its name | Later legs read them, and one user takes them away | Held |
| The stores drop delivered files when the job completes | The destination's leftovers | **Not always:** see below |
| A put takes effect once, and one that missed its job has no effect | The script consumes each file into a list | Held |
| A signal takes effect once, at the same point, in order | The ranks' notes | Held |
| `checkpoint`, `hold` and `cancel` keep the work so far, and a held job does not run | Fetches against the notes | Held |
| No daemon exits by itself, no rank outlives its job, and no sound node is called slow | The lab's events and a census | Held |

## The counts

The machine had 32 cores, and a load of 60 to 115 from other work.

| | Seed 9302 | 9303 | 9305 |
|---|---|---|---|
| Seconds of faults | 240 | 240 | 180 |
| Faults | 54 | 42 | 40 |
| Legs completed; cancelled; failed | 23; 1; 0 | 26; 1; 1 | 19; 1; 0 |
| Completed legs that a leg had submitted | 12 | 11 | 10 |
| Other jobs completed; cancelled; failed | 32; 1; 4 | 32; 4; 2 | 29; 1; 0 |
| Messages | 88,807 | 101,039 | 87,427 |
| Processes restored, of legs; of other jobs | 18; 94 | 12; 114 | 23; 110 |
| Incarnations on `shm` | 79 | 78 | 68 |
| Checkpoints hashed on disk | 253 | 208 | 168 |
| Packs that nodes began to carry | 44 | 32 | 7 |
| Copies of a dataset's files spoiled | 52 | 84 | 46 |
| Files delivered | 975 | 1,269 | 1,048 |
| Puts accepted; not accepted; signals | 7; 6; 8 | 6; 5; 2 | 15; 7; 6 |
| Doctored records caught, of 19 | 19 | 19 | 19 |
| Alarms | 0 | 5, all the checker's | 0 |

The failed leg had lost both copies of a dataset's file, and named it. The other failed jobs were told to exit with status 3, or needed such a job. The campaign `random` also passed on `shm`, with seed 9101: 40 faults, 34 jobs and 31,658 messages.

**The checker's check.** After each run, `tests/promises/forgeries.py` doctors that run's record in 19 ways, one at a time. It loses a job, a next leg or a put; repeats a leg, message, put, signal or delivery; rolls a checkpoint back; and so on.
Each must give a new breach with the expected words.

## What it found

A trial of 90 s, with seed 9201, raised two alarms. Neither lost data or changed a result.

**A completed job left two pieces in `.towline-delivery`, and its files in the stores.** Its destination's site lost its storage, and then the coordinator's site was cut off, just after the output counted. The last two steps of a delivery only save room,
so `coordinator/state/deliveries.py` gives them up after `patience_s`. The output then still names those pieces, and they must stay. Waiting instead would hold up a finished job, and its next leg, for as long as a site is away.
So the product is unchanged, and `docs/delivery.md`, which promised the drop without condition, now gives the limit. Slimming the output after the job has completed was not built.

The checker's rule allowed no leftover at all, so the delivery campaign of the tests could have failed by chance. It now excuses that one folder, and only if over `patience_s` passed between the output and `completed`. `test_delivering_rules.py` holds the excuse to that.

**An honest repeat under a key was refused,** with "/usr/bin is not as it was then". Somebody had installed a package on the machine between the two calls. That refusal is [by design](keys.md), but the campaign's user repeats for ever.
So install nothing while any campaign runs.

Seed 9303 raised five more alarms, of two kinds. Both were mended in the checker, and seed 9305 ran after that.

**Four legs' last `hist.index` was "never delivered".** The user began to watch the destination only once its changed repeat had been refused. Under faults that took so long that the next leg had already replaced the file,
with the right bytes. The watch now begins before the submission.

**A counted checkpoint was whole at one site only.** The auditor came to it just after the job's output had counted, and a completed job keeps no checkpoint. But a delivering job is shown as running until its files have arrived, and the rule waited for the end to be shown.
Stores do not log what they collect, so that cause is inferred. Old damage does not fit: all 22 MB had been written three seconds before, and that site's disks had last been struck 65 s before.
The rule now asks for a checkpoint's copies until the output counts, as it always did for other jobs. This too could have failed the tests' delivery campaign by chance.

## What nothing here has tested

- RDMA hardware, a provider that fails in mid-run, a real parallel file system, a real queue, and whether data was really fsynced. All sites share one kernel.
- The loss of every copy of a checkpoint, or of a coordinator's majority. The faults stay within what Towline claims to survive.
- Large datasets, and changes to a file at the instant of its read. Only three members lost both copies of a file, and only one of them failed for it.
- Scripts under PBS, Open MPI or Intel MPI, steps side by side, modules, login shells, signals to scripts, and whether a step starts as a whole gang.
- `--writes`, `fetch -f`, `branch`, `--needs-at-least`, a full destination, quotas, upgrades, and the fence between users. All users are one account.
- The command line. The users call the Python client, on which it is built.
- Sickness that takes minutes to be noticed, and how soon a sick node is left. Only results are judged.
- Scale: jobs have at most 11 ranks. A run deals about 10 of the 16 blows to a carried copy, and a late one may come after the node has finished.
