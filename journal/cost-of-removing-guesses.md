# What removing the guesses costs

The markers went, jobs gained steps and a state machine, and each start gained checks: binaries are decoded, the standard commands travel, and a node tries its fence. None of that was
meant to be faster, so the question was only whether the main job had become slower.

Each pair ran in turn, three times, on an idle 32-core AMD EPYC machine. Every member of the ensemble was right in all six runs.

| Seconds | Command, in `benchmarks/` | `eda2cb8` | After | At |
|---|---|---|---|---|
| `towline run -n 4` of a short program | `short_jobs.py hello` | 1.26, 1.20, 0.95 | 1.22, 1.03, 1.03 | `a5865e8` |
| A planned move | `move.py --ranks 4 --megabytes 64 planned` | 1.72, 1.66, 1.30 | 1.29, 1.29, 1.73 | `b82e662` |
| The five members' makespan | `ensemble.py --stock-steps 150` | 171.4, 171.0, 170.3 | 172.2, 171.4, 170.7 | `b82e662` |
| What they lose against `mpiexec` | The same | 18.2, 20.2, 19.4 | 21.2, 20.5, 19.8 | `b82e662` |

The makespan is 0.4 to 0.8 s longer in every pair. The old 18.2 is about 2 s too low, since `mpiexec` itself ran slowly that time. In two of the pairs the members started 0.5 to 0.8 s later.
The cause was not looked for. Likely ones are the 12.6 MB of commands that now go with each job, and the decoding of its libraries on a fresh node. The short run and the move show no change.
