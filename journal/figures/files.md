# Files

Tier: real processes, on one otherwise idle AMD EPYC virtual machine, whose disk all nodes share. Every read is checked. "Stock" is the same MPICH under
`mpiexec` on the same disk. The machine has 8 cores for the tables down to "Many files", and 32 for the rest. The disk is ext4 without a journal,
unless a table says tmpfs.

## Single calls

```sh
.venv/bin/python benchmarks/files.py calls
```

Microseconds of one rank's processor, at `53ed115`: the median of three runs, in turn with `e28670a`'s. Runs differ by up to 0.3.

| Call | Stock | Towline | `e28670a` |
|---|---|---|---|
| `stat` of a file; of a directory; of a missing name | 1.29; 1.26; 0.79 | 1.48; 1.48; 1.04 | 1.53; 1.48; 1.01 |
| `stat` by way of `..`; a link; an open directory; `$PWD` | 1.33; 1.67; 1.33; 1.73 | 1.68; 2.02; 1.55; 2.36 | 1.66; 1.93; 1.49; 6.67 |
| `stat` outside the job's files; of a missing name there | 1.53; 0.99 | 1.73; 1.24 | 1.70; 1.17 |
| Open, read and close; by way of `..`; a link; `$PWD`; outside | 3.6; 3.7; 4.0; 4.0; 3.8 | 5.1; 5.2; 6.3; 6.4; 5.4 | 5.8; 6.0; 6.3; 10.1; 5.3 |
| Open, write and close | 4.2 | 14.5 | 14.2 |
| List a small directory | 6.7 | 10.3 | 63 |
| `access` | 1.01 | 1.26: **slower** | 1.05 |
| `stat` from an open directory outside, as in `find /usr` | 1.32 | 2.9: **slower** | 1.52 |

These repeat one path. The first use of a path outside, on each node, also costs a `readlink` for each new name, and at another site a question to the proxy.
[The journal](../file-calls.md) has the causes.

## Within a site

```sh
.venv/bin/python benchmarks/files.py small --repeats 7
.venv/bin/python benchmarks/files.py large --repeats 3
```

Four ranks write 2,000 files of 4 KiB, read their own, and read another rank's. At `53ed115`, in turn with `e28670a`: the median of seven jobs, in each of three runs.

| | Stock, ms | One node | Two nodes | Target |
|---|---|---|---|---|
| Towline | 84, 87, 86 | 108, 104, 107 | 160, 177, 216: **slower** in two runs | 3 times stock |
| `e28670a` | 85, 83, 83 | 108, 109, 107 | 166, 161, 175 | |

Large files, as times stock at `9c2ae3c`, on 8 cores: the median of three runs.

| Case | Stock, ms | One node | Two nodes | Target |
|---|---|---|---|---|
| 1 GiB in sequence, 4 KiB a write | 1,220 | 1.10 | 1.13 | 1.2 |
| The same, 64 KiB a write | 289 | 1.22, **missed** | 1.18 | 1.2 |
| The same, 1 MiB a write | 244 | 0.96 | 0.97 | 1.2 |

A write that goes on where the last one ended, or appends to a private file, costs about 0.7 us more than native's 3.3 to 4. Any other write, and
every write on a kernel before 5.8, costs 3 to 4 us more. Reading 1 GiB that another node wrote takes 2.3 to 4.3 s.

## Many files

```sh
TMPDIR=/dev/shm .venv/bin/python benchmarks/files.py names --counts 10000 80000 --repeats 3
scripts/with-namespaces .venv/bin/python benchmarks/files.py submitted --counts 37000 1500000
TMPDIR=/dev/shm .venv/bin/python benchmarks/files.py rows --counts 20000 80000
TMPDIR=/dev/shm .venv/bin/python benchmarks/files.py memory --counts 200000
```

One rank makes, lists and removes the files. On two nodes, the time includes waiting until the other node has applied the changes. Times stock, as the median
of three runs at `46e2f68`. The target is 3.

| Files | Stock, ms: making; listing; removing | One node | Two nodes |
|---|---|---|---|
| 10,000 on tmpfs | 118; 4.1; 90 | 1.8; 1.9; 1.7 | 2.9; 1.9; 2.3. Making took 3.1 in one run |
| 80,000 on tmpfs | 959; 34; 800 | 1.7; 1.8; 1.5 | 2.9; 1.9; 2.3 |
| 37,000 on ext4, by `towline run -n 3` in the lab | 1,450; 15; 690 | | 1.85; 2.1; 2.3 |

Making and removing one file again and again, by `towline run -n 3` on two nodes with a checkpoint every 2 s, at `20530d4`:

| Rounds | Time | Times stock |
|---|---|---|
| 300,000 on tmpfs, two runs | 10.5 s | 1.92 and 1.95 |
| 1.5 million on ext4, one run | 148 s | 2.92. Without a journal, ext4 searches past every inode freed in the last seconds. |

The next figures are from single runs at `341855a`, on a **busy** machine (a load of 50 to 60). Four ranks that write 20,000 and 80,000 alternate rows of
512 bytes, and read them back, take 2.7 and 3.1 times stock on one node, and 10.8 and 7.8 on two.

## Checkpoints and cycles with many files

```sh
.venv/bin/python -m benchmarks.many_files cuts
.venv/bin/python -m benchmarks.many_files cycles
.venv/bin/python -m benchmarks.many_files ranks --nodes 128 --slots 8
```

Two to four runs each, on a **busy** machine (a load of 35 to 100). The job has 700,000 empty files in 700 directories, on two nodes.

| Measure | Result | Target |
|---|---|---|
| A checkpoint with no change | 0.07 to 0.10 core-s of a proxy; about 10 where it must [look at all files](../mechanisms/files.md#how-it-works) | 0.2 |
| A checkpoint with all files new | 23 to 26 core-s | |
| A restore | 5.7 to 7.2 s | 5 s: missed |
| A proxy's memory | 380 to 440 MB; after a restore, 220 to 270 | 300 MB: missed |
| With 2 million files on one node, one run | 1,000 MB, of which `/dev/shm` holds 600. A restore takes 16 s. | |
| A file for each of 1,024 ranks on 128 nodes, on an idle machine | 0.25 to 0.33 s; reading a far rank's, 0.28 s | 0.5 s |
| A cycle of 300 members with 256 files each, beyond its programs | 31 and 34 s; with one file each, 22 and 24 s | 10 s: missed |

## What an output keeps in the stores

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.pinned_bytes
scripts/with-namespaces .venv/bin/python -m benchmarks.pinned_bytes --restart-kb 20000 --history-kb 300 --checkpoints 60
```

In the lab, a job rewrites a restart file and appends to a log, and moves three times. One site's nodes write packs. The figure is what each site's disks hold
once the job has completed, in chunks, packs and indexes, apart from the inputs. One run each; the target is 1.5 times the output's size.

| Output | Checkpoints | Times its size | Commit |
|---|---|---|---|
| 1.03 MB | 100 | 1.01 and 1.02 | `66080c9` |
| 113 MB, with a history file | 60 | 1.01 and 1.01 | `78d8815` |

## The pause at a cut

```sh
.venv/bin/python benchmarks/files.py pause --gigabytes 1 --repeats 1
```

The first cut after the files were written, on two nodes, from parking the ranks until all is frozen. Median and range of three runs in turn.

| Directory | ms |
|---|---|
| Empty | 26.5 (25.2 to 27.6) |
| 20,000 files | 23.9 (22.5 to 26.8) |
| 1 GiB in one file | 23.5 (23.3 to 26.1) |

Most of the pause is freezing the ranks' memory. Before they park, the nodes apply each
other's recent changes to files while the ranks run. Changes made after that are applied in the pause, so a program that creates
files without a break can pause for longer; that case is not measured.

## Across sites

```sh
.venv/bin/python benchmarks/files.py steps
```

Two sites 20 ms apart. A step is 40 ms of work and a barrier, and one rank uses a file in every step. Last measured before `e28670a`.

| In each step | Step, ms |
|---|---|
| No file | 57.2 to 57.6 |
| Reopens a log and appends a line | 58.8 to 59.1 |
| Creates a file of 4 KiB | 62.0 to 62.5 |
| Writes a file and renames one | 58.4 to 58.7 |
