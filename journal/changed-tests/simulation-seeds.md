# Changed checks of the simulation, after new seeds

A second reader found the old check wrong for that seed, and the new one the same as before for any job whose own ranks were not slowed.

| Check | Before | Now |
|---|---|---|
| `_has_too_long_a_step` in `tests/simulation/checker.py` | A job may fail with `StepTooLong` only if its step, at its longest on sound machines, outlasts some site's wall limit. | Also if slow machines explain at least three of its runs. |

Each gang records the rounds in which one of its ranks computed on a machine that the fault `node_slow` had struck. A run is explained only if it did not finish, and if the old bound, plus one more `COMPUTE_S[1]` for each such round, outlasts the wall limit of a site that it ran at. Three is the number of whole runs in `MOST_LOST_RUNS`.

The check excuses more than before only for a job whose own ranks were slowed. With no slowed round it is the old check. A fault on another machine, or at another time, excuses nothing. No fault, limit, workload or draw has changed.

`test_a_step_may_outlast_its_pilots_only_for_a_slow_node` runs one job at half speed twice. On a slow machine it is excused, which the old check refused. With no fault it is still a breach.

The seed was 770128: see [the bug](../bugs/simulation-blames-a-step-that-a-slow-node-stretched.md).

## An output's epoch

A reader who did not write it has checked this change: the old rule was wrong, and the new one excuses only an epoch that never ran.

`_judge_change` in `tests/simulation/commits.py` required every output to be of the job's newest epoch. But a retry's launch is often what finds the inputs destroyed, so that rule demanded [the loss of the failed attempt's files](../bugs/granted-retry-drops-last-files.md). It now allows an older epoch only if the job has failed with `DataDestroyed` or `TieLost`, and no later epoch was ever recorded as started. That is weaker for this one case. Completed and cancelled jobs, other failures and checkpoints are judged as before.
