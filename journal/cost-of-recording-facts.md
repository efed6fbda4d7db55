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
