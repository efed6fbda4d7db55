# Collectives, small halos and one-sided calls

Tier: real processes in the lab, on one otherwise idle 32-core AMD EPYC virtual machine, at `1086b8b` unless said. Times are microseconds for one call
on the slowest rank, and every result is checked. Stock is the same MPICH under its own `mpiexec`, run in turn with Towline, with the better of its two
TCP devices in each case. The limit comes from `benchmarks/programs/limits.c` in the same run. For small calls it is the same exchange in bare C. For
large ones it is the time of the copies added to that of the sockets, which is an estimate that MPI can beat.

## Inside a site

```sh
.venv/bin/python benchmarks/collectives.py 1x1x24 1x4x6 1x2x14 --timed-s 0.05 --repeats 3
```

Medians of three runs, with Towline's range. A cell is limit / stock / **Towline**.

| Case | 1 node x 24 | 4 nodes x 6 | 2 nodes x 14 | Target, times the limit |
|---|---|---|---|---|
| Barrier | 1.25 / 2.8 / **2.1** (2.1 to 2.3) | 33 / 45 / **33** (31 to 34) | 14 / 22 / **20** (19 to 20) | 2.5 on one node, otherwise 1.25. Missed on 2 x 14: 1.37 |
| Allreduce, 8 B | 1.25 / 3.3 / **2.3** (2.3 to 2.8) | 33 / 46 / **34** (33 to 35) | 14 / 24 / **20** (20 to 20) | The same; 1.41 |
| Allreduce, 1 KB | 3.3 / 5.4 / **6.8** (6.2 to 7.0) | 34 / 91 / **41** (40 to 42) | 18 / 54 / **25** (24 to 26) | The same; 1.35 |
| Allreduce, 1 MB | 1,160 / 2,710 / **1,470** (1,400 to 1,530) | 1,450 / 3,570 / **1,780** (1,750 to 1,800) | 1,460 / 3,210 / **2,030** (1,990 to 2,310) | 1.6 between nodes |
| Broadcast of 1 MB, then a barrier | 823 / 1,400 / **1,120** (1,100 to 1,150) | 1,030 / 1,990 / **1,010** (935 to 1,170) | 929 / 1,760 / **1,160** (1,140 to 1,250) | 1.25 between nodes; just met on 2 x 14 |
| Alltoall, 4 KB | 127 / 105 / **104** (93 to 110) | 213 / 604 / **229** (221 to 232) | 247 / 933 / **220** (216 to 223) | 1.7 between nodes |
| Halo, 4 x 1 KB | 5.0 / 10.8 / **6.6** (6.4 to 6.9) | 51 / 70 / **53** (52 to 63) | 46 / 52 / **45** (43 to 52) | 1.3 between nodes |
| Put of 8 B and a flush | - / 1.3 / **1.0** (0.6 to 1.1) | - / 13 / **28** (27 to 36) | - / 11 / **31** (29 to 34) | 1.5 times stock; see below |
| Get of 8 B and a flush | - / 1.4 / **1.0** (0.7 to 1.2) | - / 26 / **31** (30 to 40) | - / 25 / **34** (33 to 37) | 1.5 times stock |
| A solver's iteration: that halo and two sums | - / 18 / **13** (12 to 13) | - / 206 / **148** (147 to 150) | - / 152 / **123** (114 to 153) | |
| The same in the job's first 0.25 s | - / 20 / **15** (14 to 16) | - / 212 / **162** (161 to 183) | - / 162 / **147** (135 to 208) | 1.5 times warm |

Between nodes, Towline's flush waits until the target has the data. Stock's OFI device does not, and that is the figure above. Its UCX device does. On 2 x 2 ranks
of an 8-core machine a put took 24 under Towline, 12 with OFI and 43 with UCX (`c1dc114`; `--cases put:8 --who ucx ofi towline`).

## Every collective

Fifteen calls from 8 B to 4 MB a rank, on all ranks and on their halves: 108 cases, after every pair of ranks has talked. Each is timed for 20 ms, so a ratio
from one run can be off by a third. `--verbose` prints every case.

```sh
.venv/bin/python benchmarks/collectives.py 1x1x24 1x4x6 1x2x14 1x3x7 --all --timed-s 0.02 --repeats 3
```

| Shape | Geometric mean, times stock; target 0.5 | Worst cases, times stock; target 1.1 between nodes |
|---|---|---|
| 1 node x 24, one run | 0.52 | Broadcast of 1 KB, 1.45; allreduce of 1 KB, 1.31 |
| 4 nodes x 6, at `1cf128f`, three single runs | 0.58, 0.57, 0.59, missed | 1.21, 1.07, 1.03, in a different case each time |
| 2 nodes x 14, at `dac2b5e` | 0.49 | Scatterv of 160 KB on halves, 1.03; alltoallv of 160 KB, 1.03 |
| 3 nodes x 7, not tuned to, one run | 0.53 | Broadcast of 1 KB, 1.28, missed; of 8 B, 1.01 |

The other rows are from before small alltoallv, gatherv and scatterv calls took [relays](../relays.md) in place of bundles.

## Real models

Both run on 24 ranks over 4 nodes, in turn with stock's two TCP devices, and are not part of the repository. Medians of four runs at `dd4955a`, in seconds, on a 32-core
machine whose other work was paused. Start-up is left out. MITgcm's restart files and ROMS's printed energies were the same in every run.

| Model | Timed by | Towline | Stock, the better device | Ratio |
|---|---|---|---|---|
| MITgcm's baroclinic gyre, 192 x 128 x 15 on 6 x 4 tiles, 300 steps | Its timer `MAIN_DO_LOOP` | 4.47 (4.22 to 4.85) | 6.03 (5.71 to 6.72) | 0.74 |
| ROMS's `BENCHMARK1`, 512 x 64 x 30 on 12 x 2 tiles, 100 steps | The wall clock at each step's line | 5.20 (5.08 to 5.48) | 5.16 (4.45 to 5.26) | 1.01 |

## Across sites

Sites are 20 ms apart. Medians of three runs, in milliseconds; a cell is limit / **Towline**.

```sh
.venv/bin/python benchmarks/collectives.py 2x1x12 3x1x8 --who limit towline --timed-s 0.25 --repeats 3 \
    --cases started:1024 solver:1024 allreduce:8 barrier pingpong:8 halo:1024
```

| Case | 2 sites x 12 | 3 sites x 8 | Target |
|---|---|---|---|
| Barrier | 10.15 / **10.51** (10.42 to 10.52) | 10.23 / **10.83** (10.66 to 10.86) | 1.05 times the limit. Missed on three sites: 1.06 |
| Allreduce, 8 B | 10.15 / **10.40** (10.38 to 10.50) | 10.23 / **10.83** (10.73 to 10.85) | The same |
| 8 B one way | 10.16 / **10.39** (10.37 to 10.57) | 10.16 / **10.54** (10.47 to 10.55) | 0.2 ms added. Missed: 0.23 and 0.37 |
| Halo, 4 x 1 KB | 10.17 / **10.77** (10.76 to 10.85) | 10.18 / **11.14** (11.14 to 11.18) | |
| A solver's iteration | - / **32.0** (31.9 to 32.0) | - / **33.6** (33.4 to 33.8) | |
| The same in the job's first 0.25 s | - / **36.5** (35.7 to 36.6) | - / **38.3** (38.1 to 39.2) | 1.5 times warm |

The table is from a quiet host, before the routers changed at `2f672e6`. At `ec757db`, on a busy host, barrier and allreduce took 1.05 to 1.07 times the limit, and a message paid 0.93 ms more than the limit on two sites and 0.48 on three (three runs). [The journal](../between-sites.md) has where that time goes.

In the first 0.25 s after a move the solver took 0.99 times as long as before it (2 x 12, one run at `dac2b5e`: `--cases solver:1024 moved:1024 --who towline`).
[messages.md](messages.md#halos-across-sites) has halo steps on nodes with no core to spare.

## Simulated

An allreduce or a tiny alltoall of 512 ranks on 8 nodes sends 56 messages between nodes. On 2,000 random layouts no call crossed
between sites twice, and no byte of a broadcast went to a site twice. `tests/fabric/test_collectives.py` checks all of these.
