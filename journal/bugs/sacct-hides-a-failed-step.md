# `sacct` said `0:0` of a step that had failed

Found by the tester of batch scripts. `sacct -j $SLURM_JOB_ID.0 -o ExitCode` gave the job's own row, so a script took a failed background step for good.

**Cause.** The step's number was dropped, and the exit codes were constants.

**Fix.** The script's state, which each cut holds, records each step of `srun`, and `sacct` lists them and `DerivedExitCode`. Refusing those fields was rejected, since many scripts end with such a call, and a list without the steps hides a failure as well. It keeps 400 steps, and drops old successes first. The state of any other step is refused, and so is a step on the submitter's host.

**Cost.** About 40 bytes a step in each cut, for at most 400 steps.

**Test.** `tests/end_to_end/test_queue_answers.py` and `tests/client/test_workflow_queue.py`.

**For users.** A script that checked its steps with `sacct` never saw one fail, so look for "srun: error" in its logs.
