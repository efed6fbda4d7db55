# What the fixes since `1d6c495b` cost

Most fixes record a fact that used to be guessed, or check something before it counts. Those that touch cuts, copies, file calls and messages were timed
together, and not one by one. `1d6c495b` and `365ae567` ran alternately, three times each, on an idle machine with 32 cores. Each row has all runs, in order.

| What, and its command in `benchmarks/` | `1d6c495b` | `365ae567` |
|---|---|---|
| A cut of 1 GB counts (`durable --ranks 8`) | 4.55, 4.46, 3.56 s | 4.62, 4.14, 4.49 s |
| A planned move stands still (`move planned`) | 4.03, 3.96, 3.11 s | 3.39, 3.49, 3.97 s |
| `run` of a short program (`short_jobs hello`) | 0.96, 1.03, 1.10 s | 1.14, 1.07, 1.08 s |
| 3,000 new files are delivered (`delivery_rounds --files 3000`) | 4.4, 5.3, 5.4 s | 5.5, 6.7, 6.1 s |
| A later round of ten files (the same) | 0.07, 0.08, 0.06 core-s | 0.07, 0.07, 0.07 core-s |
| A small file is read (`files calls --repeats 1`) | 4.29, 4.21, 4.19 µs | 4.29, 4.24, 4.24 µs |
| It is rewritten (the same) | 11.82, 13.43, 11.31 µs | 11.89, 11.62, 11.78 µs |
| `stat` outside the directory (the same) | 1.44, 1.47, 1.96 µs | 1.49, 1.49, 1.48 µs |

Only the first delivery of many files is slower in every pair, by 13 to 26%. The likely cause is the record of each file's naming, but it was not profiled.
Reading each copy back does not show here, where the link is slower than the disk. On a store whose disk is the limit it would.

The file calls repeat on the same names, so they do not show the new cost of a first read or a vain look. By reading, that is one to five system calls, once for each name.

The later fixes were timed in the same way at `266648cd`, on a day when the machine's own speed varied by a third between runs.

| What | `1d6c495b` | `266648cd` |
|---|---|---|
| A cut of 1 GB counts | 5.62, 4.82, 4.09 s | 4.81, 6.63, 5.51 s |
| A planned move stands still | 3.49, 4.02, 3.66 s | 3.38, 3.67, 4.40 s |
| `run` of a short program | 1.25, 1.34, 1.25 s | 1.01, 1.24, 1.37 s |
| A later round of ten files | 0.07, 0.10, 0.09 core-s | 0.09, 0.11, 0.06 core-s |
| The memory that `delivery_rounds` reports in those rounds | 135, 142, 144 MB | 155, 156, 178 MB |
| A small file is read | 4.97, 5.24, 4.40 µs | 6.03, 4.45, 4.08 µs |
| It is rewritten | 13.31, 14.26, 15.68 µs | 13.11, 15.39, 11.32 µs |
| `stat` outside the directory | 2.03, 1.64, 1.98 µs | 2.22, 1.57, 1.48 µs |
| A folder is listed | 10.59, 10.67, 12.07 µs | 12.95, 11.95, 8.71 µs |

The cut was slower in two pairs of three, by 38% and 35%, and faster in the first. Delivery took 10 to 24% more memory in every pair. The first delivery's time was cut from
that output. These are plain jobs, so the rows do not show what the stand-ins' jobs pay to record their listings, nor a static tool's extra walk of each outside path.

The last fixes that touch cuts, deliveries and file calls were timed in the same way at `b56c6b94`.

| What | `1d6c495b` | `b56c6b94` |
|---|---|---|
| A cut of 1 GB counts | 4.65, 4.31, 3.72 s | 4.55, 4.41, 4.41 s |
| The passes over storage that it takes | 3.30, 3.30, 3.25 | 4.44, 4.50, 4.58 |
| A planned move stands still | 3.38, 3.43, 3.92 s | 3.70, 4.10, 3.39 s |
| A later round of ten files | 0.07, 0.07, 0.07 core-s | 0.10, 0.09, 0.08 core-s |
| The memory in the last of those rounds | 139, 155, 140 MB | 166, 163, 146 MB |
| A small file is read | 4.37, 5.75, 4.34 µs | 4.37, 4.82, 4.40 µs |
| `stat` outside the directory | 1.54, 1.63, 1.53 µs | 1.59, 1.61, 1.56 µs |

The cut was 19% slower in its worst pair, and the move 20%, but each was faster in another. A later round took 14 to 43% more processor time, and 4 to 19% more memory.
These jobs are no batch scripts, so they do not show the look at a script's descriptors in each cut.

Messages were timed in the same way at `0dd8ccb0`, after the carrier's fixes, with `messages.py node site --repeats 1 --no-stock`.

| What | `1d6c495b` | `0dd8ccb0` |
|---|---|---|
| 8 B on one node | 0.38, 0.58, 0.39 µs | 0.62, 0.60, 0.57 µs |
| 4 MB on one node | 670, 664, 174 µs | 681, 169, 654 µs |
| 8 B within a site | 10.9, 10.4, 11.1 µs | 10.4, 8.2, 10.3 µs |
| 4 MB within a site | 2094, 3396, 2771 µs | 2692, 2817, 1909 µs |
| A step of 300 reductions | 15.3, 10.4, 12.3 ms | 11.6, 10.9, 11.5 ms |

The short message on one node is slower in every pair. The figures for one node fall into two groups under either commit, perhaps by where the ranks' cores
lie, so three runs cannot tell whether that is a cost.

Costs in room and availability stand under "Cost" in each bug's file.
