# Cylc keeps a run's `log` on another disk, and a task's submission fails whenever the scheduler logs a line meanwhile

**Open.** `tests/known_issues/cases/cylc-with-linked-log-fails-submissions/` shows it.

Kind: a sound job fails
Rank: 2
Area: Workflows
Promise: `docs/workflows.md`, "with only their platform changed", and "the run directory, without the scheduler's keys, database and log"
Trigger: `global.cylc` has `log` under `[install][[symlink dirs]]`, and the deployment has other sites. One of nine submissions met it in a plain workflow. The case keeps the log growing, with `--debug` and a trigger.
Expected: The task is submitted, without the scheduler's log.
Got: "sbatch: error: .../log/scheduler/01-start-01.log changed while it was being read". The task is `submit-failed`. The other tasks take the log with them.
Cause: Cylc's `job.sh` names `${CYLC_WORKFLOW_LOG_DIR}/log`. Its real path now lies outside the run directory, so `Bundle._comes_anyway` in `programs/bundle.py` is false, and it goes with the software. `left_out` and `in_use` in `client/upload.py` do not cover that.
Repeats: 3 of 3
Control: Passes if `log` is no link.
Avoid: Link `run`, `share` or `work` to the other disk, and not `log`.
Made by: no fix
Found by: a model testing the clients
