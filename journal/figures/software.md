# A job's software

Tier: real processes, on one 32-core virtual machine. Each figure is the median and range of three runs, and every run checks its answer.
The first two sections are from an otherwise idle machine of 8 cores.

```sh
.venv/bin/python -m benchmarks.software commands environment
```

## A command in a script

A bash script runs `sed`, `cat`, `date`, `basename` and `grep`, 2,000 commands in all. By itself it took 3.9 to 4.2 s. At `0eb8918`:

| The job | Times the script by itself | Target |
|---|---|---|
| On one machine | 1.68 (1.52 to 1.85) | 2 |
| With its own glibc and commands, as at another site | 1.80 (1.71 to 1.98) | 2 |

A command that may open libraries, or that needs more than the basic ones, also loads MPICH and costs about 10 ms more.

## A Python environment of 1.6 GB

It has 45,000 files besides numpy, h5py and mpi4py, which two ranks import. The job is killed unwarned, and resumes at another
site on a node that has none of the environment. One run, just before `78d8815`:

| | Seconds | Target |
|---|---|---|
| Submission, until it is stored at two sites | 15.4 | |
| From then to the first step | 2.16 | |
| Longest gap between two steps, over the restart | 0.61 | 1.5 |

## Open MPI and Intel MPI

Step times on 8 ranks of one node, at `f05a0c0` on an otherwise idle virtual machine with 32 cores. Runs alternate with the program's own
launcher, which keeps its default binding. The target is 1.05 times the launcher's step.

```sh
.venv/bin/python -m benchmarks.other_mpis
```

| Program | MPI | Towline, µs | Its own launcher, µs | Ratio in each run |
|---|---|---|---|---|
| LAMMPS, 32,000 atoms | Open MPI 4 | 2,717 | 3,062 | 0.93, 0.97, 0.89 |
| A model that writes parallel HDF5 | Open MPI 4 | 2,464 | 2,644 | 0.87, 0.99, 0.93 |
| The ocean example, 512 x 512 | Open MPI 4 | 310 | 329 | 0.94, 0.98, 0.90 |
| | Open MPI 5 | 295 | 378 | 0.96, 0.77, 0.86 |
| | Intel MPI | 275 | 223 | 1.00, **1.23**, 1.04 |
| Two halo exchanges and a reduction | Open MPI 4 | 341 | 358 | 0.55, 0.95, 0.96 |
| | Open MPI 5 | 349 | 364 | 0.99, 0.96, 0.97 |
| | Intel MPI | 345 | 348 | 0.99, **1.54**, 1.02 |

Each median ratio meets the target, and two single runs miss it. This machine's processors are at times much slower for a whole run,
under either launcher. The halo program times its computing loop by itself: that loop took 550 µs instead of 335 in the run at 1.54, and
618 µs under Open MPI's launcher in the run at 0.55. The ocean example has no such timer.
