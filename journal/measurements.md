# Measuring again on an idle machine

Many figures were first taken at a load of 25 to 75, or before the changes since `e28670a`. They were taken again on an idle 32-core AMD EPYC
virtual machine, three runs each: `c62c6b7` and then `069d785`, each alternately with `e28670a`. journal/figures/ has the results.

## What it showed

- Load explained less than expected. Submitting 5,000 members still takes over 11 s, and making or removing names on two nodes is still four
  times stock. It did explain a third of the small move, and most of the scatter under other MPIs.
- "No slower than `e28670a`" holds for mean halo steps and sequential writes. It does not hold for small files or the pause. Neither was profiled.
- The longest of 100 halo steps across sites was 63, 90 and 109 ms, against 68, 72 and 93. Three runs do not tell these apart.

| 2,000 small files, ms: each run's median of five | `c62c6b7` | `e28670a` |
|---|---|---|
| One node | 95.6, 107.5, 91.3 | 85.5, 97.6, 90.5 |
| Two nodes | 152.8, 182.6, 145.1 | 128.6, 137.9, 143.5 |

The new commit was the slower in all six pairs, though on one node its median is inside the old range.

## What was not measured

- At `e28670a`, the run after `towline down` gave no figure: the benchmark was stopped at 60 s each time, `hello` included.
- The first set's mean halo steps and writes of 1 MiB were lost when its output was cut short. The halos were run again.
- Moves, submission, arrays, names and other MPIs ran on the new commit alone.
- There was no time for the large Python environment, script commands, fetch or traffic between sites.

## Superseded figures

As the pages had them. `baseline` is `fb34c54`, and "the first release" is `e28670a`. The rows from messages.md compare Towline, stock, the
target and the baseline. The submission figures are from a load of 55 to 75.

### files.md

Times stock, by medians. The `baseline` columns are from three rounds on 16 cores, while other work used the disk.

| Case | Stock, ms | One node | Two nodes | `baseline`, one node | `baseline`, two nodes | Target |
|---|---|---|---|---|---|---|
| 2,000 files of 4 KiB: write, read own, read another rank's | 67 | 1.26 | 2.02 | 1.13 | 1.99 | 3 |
| 1 GiB in sequence, 1 MiB a write | 237 | 1.02 | 0.99 | 1.02 | 1.01 | 1.2 |
| The same, 64 KiB a write | 316 | 0.98 | 1.00 | 1.30 | 1.15 | 1.2 |
| The same, 4 KiB a write | 1,153 | 1.13 | 1.05 | 2.04 | 1.81 | 1.2 |

No run was more than 13% slower than its median. The 4 KiB row has little margin, and has reached 1.33 on a busy machine. A write that goes on
where the last one ended, or appends to a private file, costs about 0.7 us more than native's 3.3 to 4. Any other write, and every write on a
kernel before 5.8, costs 3 to 4 us more. Reading 1 GiB that another node wrote takes 2.7 to 3.9 s.

The first row was measured again on a busy machine (a load of 50 to 60) and tmpfs, in three runs by turns with the first release. It
took 53 to 60 ms on one node and 124 to 217 on two, against that release's 46 to 68 and 135 to 229. A path outside the job's files, or one with `..`
in it, is walked name by name: `stat /usr/bin/env` takes 5.1 us, against that release's 1.7 (`benchmarks/programs/path_calls.c`, one run).

These are from the same kind of machine while it was busy (a load of 50 to 60), on tmpfs. Times stock: the median of three runs, or one
run where marked. One rank uses the names. On two nodes, the time includes waiting until the other node has applied the changes.

| Case | Stock, ms | One node | Two nodes | Target |
|---|---|---|---|---|
| Listing 10,000 files | 3.6 | 2.6 | 3.6 | 3 |
| Listing 80,000 files (one run) | 47 | 1.3 | 1.6 | 3 |
| Making 10,000; 80,000 files (one run) | 137; 1,121 | 2.5; 2.3 | 4.1; 4.8 | 3 |
| Removing 10,000; 80,000 files (one run) | 85; 904 | 2.1; 1.6 | 5.6; 5.9 | 3 |
| Making and removing one file 60,000 times | 1,237 | 2.4 | 2.4 | 3 |
| Four ranks write 20,000; 80,000 alternate rows of 512 bytes, and one reads them (one run) | 62; 285 | 2.7; 3.1 | 10.8; 7.8 | Linear |

The first cut after the files were written, on two nodes, from parking the ranks until all is frozen. It needs 20 GB of free disk.

| Directory | Pause, ms: median and range |
|---|---|
| Empty | 20 (19 to 22) |
| 20,000 files | 23 (19 to 27) |
| 10 GiB in one file | 21 (16 to 24) |

### messages.md

| Halo step, 40 ms and 4 x 130 KB, two nodes, ms | 40.6 (40.4 to 41.0) | 40.5 (40.4 to 40.5) | 1.002 | 1.03 | 40.4 |

| Figure, ms | Towline | Stock | Target | Baseline § |
|---|---|---|---|---|
| 130 KB: mean step | 51.8 (51.5 to 52.0) | 59.3 | 55 | 52.3 |
| 130 KB: exchange | 11.8 (11.6 to 12.0), 0.61 x stock | 19.3 | 0.65 x | 12.3 |
| 130 KB: p99, and longest step | 64 (63 to 81), 82 (63 to 83) | 78, 78 | | 65, 67 |

### moves.md

Four ranks, three runs of each version in turn. The machine was **busy** (load 52 to 57), and these cases were not run on an idle one.

| Each rank | Link | Transfer | Stands still | `e28670a` | Target |
|---|---|---|---|---|---|
| 64 MB | 60 MB/s, 20 ms | 4.80 s | 5.50, 5.63 and 5.54 s | 6.45, 6.15 and 6.09 s | 5.64 s |
| 1 MB | 500 MB/s, 60 ms | 0.05 s | 1.35, 1.47 and 1.41 s (**missed**) | 2.31, 2.05 and 1.91 s | 0.73 s |

### software.md

A step with two halo exchanges and a reduction, on 8 ranks of one node, should take at most 1.05 times what it takes under the
program's own launcher. **That is not established.** Over six runs of each the ratio went from 0.11 to 1.62, since the load
disturbs both, and the launchers' ranks most.

### submit-and-fetch.md

| Case | Time | The stores' CPU | Target |
|---|---|---|---|
| 5,000 members | 11.1 to 15.4 s (**missed**) | 5.3 to 7.2 s | 10 s |
| 1,000 members, first release | 23.0 to 28.7 s | 27 to 50 s | |

Afterwards all idle stores together use 0.015 to 0.030 cores, and 0.017 with no jobs.

## The control plane on half the cores

Before `e28670a`, on 16 idle cores, 300 gangs ran after 6.3 to 6.6 s, status had a p99 of 20 to 34 ms during launches, and the leader used 0.2 cores. At `9c2ae3c`, on 8 cores
of a busy host, those are 9.4 to 13.9 s, 110 to 249 ms and 0.32. The two commits were not run in turn, so how much of that is the machine is not known.

## The small ensemble and a short job at `4d4a820`

In turn with `eda2cb8`, on 32 idle cores of a quiet host. The ensemble ran only once at each commit.

| Seconds | `eda2cb8` | `4d4a820` | Target |
|---|---|---|---|
| `benchmarks/ensemble.py --stock-steps 150`: the makespan less `mpiexec`'s | 23.4 | 23.0 | 16, missed |
| What each member lost | 22.3, 24.1, 22.3, 22.8, 17.0 | 15.9, 20.8, 23.3, 14.9, 21.1 | |
| `benchmarks.short_jobs hello` | 0.86, 0.90, 0.89 | 1.06, 1.11, 0.97 | 1, missed |

Members start about 1.8 s sooner, but three of them still move three times. The short job was slower in every pair, and the cause has not been profiled.
