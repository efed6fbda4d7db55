# `srun` ignored what Slurm's obeys or refuses

Found by running the same scripts under Slurm 22.05 and Towline. All are fixed.

| Line | Slurm | Towline did |
|---|---|---|
| `-t 0:05` | SIGTERM after 88 s, since it rounds up to minutes and looks only now and then. A rank that trapped it gave its own status. | Nothing, so a model that runs until its limit never stopped. |
| `--het-group=0,1 --multi-prog` | Status 1 | Read the file once for each component, so two ranks ran the program of rank 0. |
| `-m bogus`, `--open-mode=bogus` | Status 255 | Took the default. |
| A second component's `SLURM_CPUS_PER_TASK` | Unset | Gave the first one's. It now gives its own. |

`-t` had been ignored on purpose, since a step that spans sites may be slower. But `--timeout` and `timeout` were obeyed, and a script that asks for a limit may count on it. The job's own limit still ends nothing.

**Tests.** `tests/pilot/test_launcher_flags.py`, `test_step_flags.py` and `tests/cli/test_launcher_line.py`.
