# The main job, in small

Tier: real processes in the lab, on a 32-core virtual machine. [scheduling.md](scheduling.md) has it at full scale, simulated.

Five members of 4 ranks compute on all their cores, reduce every step and write history. Each has 268 MB of incompressible, wholly dirty
state, and needs 152 s under `mpiexec`. Pilots at three sites last 50, 55 or 60 s, and each site sends 60 MB/s, so a copy takes 4.5 s.
Every member's stdout and history file equalled `mpiexec`'s in every run.

```sh
python3 benchmarks/ensemble.py --stock-steps 150 [--towline ANOTHER/RELEASE/bin/towline]
```

`mpiexec`'s time is scaled up from 150 of the 3,750 steps. Commit `e28670a` is told the bandwidths; later ones learn them.

| Seconds, for the member that lost most; three runs of each, in turn | Limit | `35bfa3e` | `e28670a` |
|---|---|---|---|
| Standing still for copies | 9.0 | 15.4, 15.4, 15.8 | 40.0, 47.9, 59.8 |
| Stopping and restoring | | 1.9, 1.7, 1.9 | 12.1, 20.5, 12.1 |
| Start and end | 1.0 | 5.7, 3.5, 3.4 | 3.5, 2.9, 2.5 |
| **Makespan less `mpiexec`'s** | **10** | **22.7, 20.3, 21.0** | 49.8, 72.0, 75.5 |
| Moves | 2 | 3, 3, 3 | 5, 5, 6 |
| GB between sites, all members | 2.7 | 4.7, 4.4, 4.4 | 11.8, 14.0, 13.6 |

One run at `4d4a820` lost 23.0 s, so the target of 16 s is **missed**. Three moves cost at least 14.5 s. The limit of two moves for every member needs 99% of the pilots' time.
The simulator predicted the makespan within 1%. The first pair ran on a busy host, which slowed `mpiexec` too, so that 49.8 s is about 9 s too low.

With members that sleep (`--sleep`), on two 8-core machines of a busy host, `f29f55e` ran in turn with one older commit on each:

| Older commit | Seconds that it lost | Seconds that `f29f55e` lost |
|---|---|---|
| `e28670a` | 66.1, 86.7, 71.0 | 22.1, 23.0, 26.1 |
| `fb34c54`, the first version | 94.9, 72.7, 86.0 | 26.6, 28.5, 61.0 |

In the run that lost 61 s, one member waited 25 s for slots, and the other four lost 24 to 27 s. The cause of that wait was not found.

## Preemptions and other shapes

Members that sleep (`--sleep`), on an idle 8-core machine. The two commits ran in turn, once for each row.

| Arguments | Seconds lost at `b2f6a88` | At `e28670a` | Ratio | Target |
|---|---|---|---|---|
| `--preemptions 60` | 44.2 | 82.5 | 0.54 (**missed**) | 0.5 |
| `--preemptions 60 --seed 6` | 55.3 | 104.5 | 0.53 (**missed**) | 0.5 |
| `--preemptions 60 --seed 7` | 70.8 | 143.9 | 0.49 | 0.5 |
| `--members 8 --members-per-site 3 --ranks 2 --wall-s 40 --steps 3000 --seed 7` | 13.9 | 49.1 | 0.28 | 0.4 |

With preemptions, 5.8 to 8.2 GB crossed between sites, against 14.3 to 14.9, and the simulator predicted each makespan within 4%. The last member
loses most to a copy at each of its moves, and to work that it redoes after unwarned losses. A seed fixes the luck of each request, and not which
member meets it, so runs of one seed differ by 10 s or more. [The journal](../transfer-planner.md#the-last-member) has what was tried.

| Command | Result of one run at `783c7ae` |
|---|---|
| `python -m benchmarks.silent_pilot [--no-room]` | A job whose worker stops unwarned, and is still listed, runs again after 20.7 s, or 21.3 s if the site has no room beside it. The lease is 20 s. |
| `python -m benchmarks.spanning_cost` | The slowdown that `status` shows, against the program's own: 5.36 and 5.15 when ranks wait, 4.79 and 5.22 when they poll, 9.39 and 9.35 with one-sided calls, and 1.17 and 1.11 with an idle server. |
