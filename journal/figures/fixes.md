# What the fixes since `7f5d46f` cost

Real processes on an otherwise idle virtual machine with 32 cores (AMD EPYC). The two commits ran in turn, three times each, and each cell has all three runs. The
newer one is `d37e4a5`, or `4429bb4` in the rows marked *. The other pages' figures are from `7f5d46f` or before.

| Case | Command, in `benchmarks/` | `7f5d46f` | With the fixes |
|---|---|---|---|
| 2,000 small files on one node, ms | `files.py small --repeats 3` | 88, 101, 99 | 106, 99, 95 |
| The same on two nodes | | 138, 133, 156 | 153, 145, 149 |
| `stat` outside the directory, us | `files.py calls --repeats 3` | 1.49, 1.52, 1.48 | 1.53, 1.54, 1.51 |
| Rewriting a file, us | | 11.8, 12.6, 11.8 | 11.8, 12.6, 11.9 |
| **Listing a directory, us** | | 8.6, 8.7, 8.6 | 8.9, 9.1, 8.9 |
| Halo of 1 KB on two nodes of four ranks, us | `collectives.py 1x2x4 --who towline --cases ...` | 31.4, 28.8, 29.5 | 24.9, 28.7, 29.2 |
| Allreduce of 8 bytes | | 15.3, 11.7, 14.6 | 14.6, 19.0, 18.2 |
| Put of 8 bytes * | | 32.5, 29.1, 21.5 | 28.8, 17.8, 28.1 |
| Get of 8 bytes * | | 22.2, 20.9, 22.6 | 29.4, 17.5, 28.4 |
| **Gatherv of 1 KB** | | 25.1, 25.9, 27.1 | 47.8, 73.4, 55.4 |
| **Alltoallv of 1 KB** | | 35.9, 37.8, 34.7 | 70.1, 83.9, 90.2 |
| **The pause of 8 ranks for a cut, ms** | `pause.py --ranks 8 --cuts 8` | 39, 36, 34 | 41, 38, 38 |
| A planned move of 4 ranks of 64 MB, s | `move.py --ranks 4 --megabytes 64 planned` | 1.91, 1.24, 1.50 | 1.71, 1.68, 1.52 |
| **A fetch of 600 MB at 1 Gbit/s, s** * | `fetch.py --members 2 --megabytes 200` | 6.05, 5.96, 5.99 | 6.22, 6.25, 6.32 |
| **The same again, with nothing to send** * | | 0.51, 0.45, 0.49 | 0.61, 0.68, 0.66 |
| `towline run -n 4` of a short program, s | `short_jobs.py hello` | 0.96, 1.07, 0.94 | 0.99, 0.97, 1.06 |

The rows in bold were slower in every pair of runs, and so was `stat`, by 2%. Gatherv and alltoallv send a message for each rank, not for each node, which
will cost more on wider jobs. The causes of the others have not been profiled. Not timed: an output's second reading, strided one-sided
calls, a large `MPI_Ibcast` under Open MPI, `--checkpoint files`, wide jobs, and the scheduler's figures.

## Cuts, copies and file calls at `3bfbfd3`

That commit has the later fixes too, such as the check of a cut's reused chunks. The method is the same, but the host was busy in the second and third pairs.

| Case | Command, in `benchmarks/` | `7f5d46f` | `3bfbfd3` |
|---|---|---|---|
| **Reading a file by its absolute path, us** | `files.py calls --repeats 3` | 5.45, 5.42, 6.60 | 5.52, 6.83, 6.83 |
| Rewriting a file, us | | 13.5, 11.9, 14.6 | 12.5, 15.3, 17.7 |
| Listing a directory, us | | 8.8, 8.9, 11.1 | 8.8, 11.5, 13.4 |
| The pause of 8 ranks for a cut, ms | `pause.py --ranks 8 --cuts 8` | 40, 47, 42 | 36, 43, 42 |
| A planned move after an earlier checkpoint, s | `move.py --ranks 4 --megabytes 64 --saved-before planned` | 1.51, 1.61, 1.32 | 1.25, 1.40, 1.38 |
| From a cut until it counts at two sites, s | `durable.py --ranks 2 --megabytes 256` | 2.35, 2.14, 1.91 | 2.08, 2.17, 2.00 |
| **`towline run -n 4` of a short program, s** | `short_jobs.py hello` | 0.93, 1.11, 1.10 | 0.99, 1.18, 1.22 |

## The same at `fea7c2d`

That commit has all the fixes, such as the check in each write for another node's mapping. The host was idle.

| Case | `7f5d46f` | `fea7c2d` |
|---|---|---|
| **`stat` outside the directory, us** | 1.55, 1.58, 1.81 | 1.59, 1.59, 2.05 |
| Reading a file by its absolute path, us | 5.41, 6.86, 5.51 | 5.36, 5.40, 5.38 |
| Rewriting a file, us | 12.1, 12.3, 12.3 | 12.0, 12.0, 12.0 |
| Listing a directory, us | 8.8, 9.5, 9.3 | 9.0, 8.9, 9.1 |
| The pause of 8 ranks for a cut, ms | 38, 36, 38 | 35, 36, 38 |
| **A planned move after an earlier checkpoint, s** | 1.38, 1.39, 1.35 | 1.53, 1.59, 1.36 |
| **`towline run -n 4` of a short program, s** | 0.85, 1.06, 0.92 | 1.04, 1.15, 1.10 |

## The README's figures

The method is the same. The main job is from `56bc6a6`, whose first run met a busy host, and the collectives from `326ade8`.

| Case | Command, in `benchmarks/` | `7f5d46f` | With the fixes |
|---|---|---|---|
| Seconds that the five members lose | `ensemble.py --stock-steps 150` | 21.1, 20.6, 21.1 | 27.1, 19.7, 20.0 |
| **Collectives on 4 nodes x 6, mean over stock** | `collectives.py 1x4x6 --all --timed-s 0.02 --repeats 1` | 0.57, 0.57, 0.56 | 0.67, 0.62, 0.64 |
| The worst of them | | 1.21, 1.29, 1.10 | 1.66, 1.12, 1.41 |
