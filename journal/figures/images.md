# Checkpoint performance

Tier: real processes, on an otherwise idle 8-core AMD EPYC virtual machine whose one disk serves the store, unless a section says otherwise.
Ranges span three runs. `e28670a` is that commit, run alternately with the same scripts. [moves.md](moves.md) times moves, and
[store.md](store.md) the store alone.

## The limits, and the pass over memory

```sh
taskset -c 0-3 .venv/bin/python -m benchmarks.limits    # and with --without-avx512
```

Measured at `837b4fb`, just before each run of the next section.

| Core-seconds a GB | With AVX-512 | Without |
|---|---|---|
| Limit: one copy, BLAKE3 in the cache, and a direct write | 0.20 to 0.22 | 0.36 to 0.39 |
| The same while four cores do it at once | 0.26 to 0.33 | 0.47 to 0.56 |
| Find, encode and hash: incompressible | 0.20 to 0.22 | 0.40 to 0.43 |
| The same for a smooth field | 0.22 to 0.25 | 0.32 to 0.38 |
| Find that nothing has changed | 0.07 to 0.08 | 0.09 to 0.10 |
| Decode and check | 0.06 to 0.12 | 0.11 to 0.12 |

Four cores copy 256 MB each in 0.034 to 0.052 s. The disk takes direct writes at 3.0 to 3.3 GB/s, and gives 5.3 to 6.9.

## Run time lost, and a restore

```sh
.venv/bin/python benchmarks/checkpoint.py --ranks 4 --cuts 14 --no-spare-core    # and with --computing
```

Four ranks rewrite and check 256 MB of incompressible memory each at every step, which uses up the memory's bandwidth, and the proxy shares their
cores. With `--computing` they mostly compute in registers. At `837b4fb`; each run gives a mean of 4 to 12 cuts, from the third on.

| | Now | `--computing` | Without AVX-512 | `e28670a` | Target |
|---|---|---|---|---|---|
| Run time lost for a cut, s | 0.18 to 0.19 | 0.18 to 0.19 | 0.30 to 0.35 | 0.48 to 0.62 | |
| Its standard error | 0.01 to 0.03 | 0.01 | 0.06 to 0.10 | 0.07 to 0.11 | |
| In copies of memory | 3.6 to 5.3 | 3.6 to 5.1 | 5.6 to 9.9 | | 4: **missed** |
| All of the proxy's CPU, core-s/GB | 0.51 to 0.55 | 0.41 to 0.44 | 0.76 to 0.89 | 1.3 to 1.6 | |
| Over the limit of one idle core | 2.3 to 2.8 | 1.9 to 2.3 | 2.0 to 2.5 | | 2: **missed** |
| Over the limit of four busy cores | 1.7 to 2.0 | 1.3 to 1.6 | 1.4 to 1.7 | | |
| 1.1 GB is on the site's disk after, s | 0.7 to 1.0 | 0.6 to 0.7 | 0.8 to 1.1 | 2.7 to 3.2 | |
| A restore from there: median of five, s | 0.40 to 0.51 | | 0.49 to 0.58 | 0.62 to 0.73 | 0.45 to 0.51 |

Lost time is the length of a window around the cut, less its steps at the pace just before and after. It is the pause, 0.05 s, and each core's quarter of the proxy's CPU.
Two thirds of that CPU is reading the frozen buffer and BLAKE3, which wait for the memory that the ranks use; [the journal](../cost-of-a-cut.md) has the ledger,
and how AVX-512 was hidden from the proxy. The first three cuts also set up the buffers, and lose 0.2 to 1.1 s each here, where fresh memory must come from the host.
Before Linux 6.1 the buffers have no huge pages, which adds about 0.05 s for each GB of a rank to the pause, and 0.02 core-s/GB.

Three more runs of the first column at `fdd5cc0`, from the fourth cut on and without their limits, lost 0.22, 0.17 and 0.14 s, for 0.67, 0.47 and 0.47 core-s/GB.

A restore's target is 1.25 times the disk's own time, plus 0.25 s. Single restores took up to 0.78 s. With the reads paced at 2.5 GB/s, where the target is 0.80 s,
the medians were 0.50 to 0.70 s.

## The pause

```sh
.venv/bin/python -m benchmarks.pause --ranks 4 --cuts 30    # and --ranks 28, and --megabytes 256
```

| Medians, ms; an idle 32-core machine, at `d1fb135` | Now | `e28670a` |
|---|---|---|
| 4 ranks of 1 MB | 17.1 to 18.2 | 20.3 to 20.8 |
| 28 ranks of 1 MB | 117 to 126 | 131 to 138 |
| 4 ranks of 256 MB | 79 to 87 | 89 to 104 |

One page of a 1 TiB mapping gives a pause of 7 to 12 ms on the 8-core machine, at `837b4fb` and on Linux 7.3; the target is 200. Made to take the path for kernels
before 6.7, it gives 15 to 33 ms.

## What a cut stores

```sh
.venv/bin/python -m benchmarks.stored_share    # the ocean example; or --input DIR -- COMMAND
```

The share of the ranks' resident memory that the third to fifth cuts add to the store, from one run each at `59c61cb` on a shared machine. Both global models
take their bathymetry, start and forcing from MITgcm's 4° global tutorial, interpolated, and are barely spun up. Eddying runs may compress less.

| Program | Resident | Cut every | Share | Target | A whole cut |
|---|---|---|---|---|---|
| MITgcm, 1° global, 15 levels, 4 ranks | 605 MB | 32 s, about 200 steps | 0.253, 0.251, 0.248 | 0.25 | 0.37 |
| Veros, 2° global, 15 levels, 2 ranks | 445 MB | 150 s, about 150 steps | 0.302, 0.298, 0.296 | 0.31 | 0.87 |
| The ocean example, 2400 x 2400, 4 ranks | 152 MB | 10 s | 0.643, 0.646, 0.659 | 0.72 | 0.76 to 0.84 |

A whole cut includes the program's libraries and files.

## A restore's age

```sh
.venv/bin/python -m benchmarks.restore_age --ranks 2
```

Two ranks of 64 MB change scattered pages, a log and a file between cuts. The first and the 1,000th checkpoint are restored in turn, 15 times each. At `837b4fb`
the medians were 0.103 to 0.108 s and 0.110 to 0.118 s: 1.02, 1.10 and 1.15 times as long, against a target of 1.2. The old checkpoint reaches 14% more bytes.

## From a cut until it counts

```sh
.venv/bin/python -m benchmarks.durable --ranks 2 --megabytes 1024 --every-s 12    # two sites, 500 MB/s, 20 ms
```

| Floor | At `fdd5cc0` | `e28670a` |
|---|---|---|
| 4.29 s | 8.6, 8.2 and 6.5 s: 1.5 to 2.0 times | 9.6, 7.4 and 6.6 s |

It is the job's first cut, and the ranks run on. On this machine 1.2 to 2.7 s of it is the pause, under either commit, and the ranks, stores, gateways and emulated
WAN share the 8 cores. While a job spans from either site, copies get less of the link ([storage](../../docs/storage.md)).
