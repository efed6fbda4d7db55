# What batch scripts, sick nodes, the carrier and delivery cost jobs that use none of them

`eda2cb8` and `eaf9d37` ran in turn on an otherwise idle 32-core AMD EPYC, three times each. Every member's stdout and history equalled those under `mpiexec`.

| Seconds | `eda2cb8` | `eaf9d37` |
|---|---|---|
| Makespan of `benchmarks/ensemble.py --stock-steps 150` | 173.6, 172.0, 171.2 | 171.6, 171.5, 170.8 |
| Of that, lost against `mpiexec` | 21.7, 21.2, 20.4 | 20.9, 20.6, 19.9 |
| The slowest member's start | 5.5, 3.1, 2.8 | 4.2, 3.7, 3.6 |
| `python -m benchmarks.short_jobs hello` | 1.28, 1.12, 1.17 | 1.44, 1.44, 1.27 |

The main job is level. The short job was slower in every pair, and nobody has profiled that. The untested suspects are the imports that a client and a proxy have gained, the decoding of the site's libraries, and a node's checks at its start.

Two more observations, of which the second has no explanation yet:

- With one gateway frozen for 7 s, a `rerun` waited for its thaw in 13 of 20 tries on a loaded machine. Before these changes it had in none of four. That was [chance](bugs/frozen-gateway-holds-up-a-submission.md).
- The simulated `mixed` trace took 70.6 h at a goodput of 0.80 on seed 1, where five seeds had given 66.9 to 71.4 h and 0.816. It needs 12 minutes of CPU. `ensemble` took 32.2 h on that seed.
