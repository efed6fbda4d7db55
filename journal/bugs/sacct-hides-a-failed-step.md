# A script asks `sacct` for the exit code of a step that has failed, is told `0:0`, and goes on as if the model had succeeded.

**Open.** `tests/known_issues/cases/sacct-hides-a-failed-step/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "`squeue`, `sacct`, `sstat`, `qstat`: Describe this job and those that it has submitted, with no figures of use". src/towline/batch/reports.py: "Each raises Refusal for what it cannot answer truly."
Trigger: `srun ./model &`, `wait`, and then `sacct -n -P -j $SLURM_JOB_ID.0 -o ExitCode`, which is how scripts check background steps.
Expected: `3:0`, as Slurm's manual says, or a job that fails by name. No accounting database was at hand for a comparison.
Got: `0:0`, with the state RUNNING: the job's own row is given for the step. The script marks the run as good and the job completes. `DerivedExitCode` is always `0:0` too.
Cause: src/towline/batch/reports.py:82 drops the step's number, and line 65 has a constant ExitCode, which tables.py:39 also gives for DerivedExitCode. Seen.
Repeats: 2 of 2
Control: If the script takes the status from `wait $!`, it sees the failure.
Known: no
Fix: Keep each step's status in the script's state and give it a row. Or refuse `State`, `ExitCode` and `DerivedExitCode` for a step.
Found by: the tester of batch scripts
