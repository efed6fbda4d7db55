# A script sends `scancel --signal=USR1 $SLURM_JOB_ID.0` to have its model write a restart and stop, and the job fails instead.

Found by the tester of batch scripts.

**Cause.** The stand-in took `JOB.STEP` for the id of another job, and the lead did not keep Slurm's number of a step.

**Fix.** `scancel` takes any number of the job's own steps. With `--signal` their ranks get that signal, even SIGTERM, and without it they are killed.
A step that is not running is passed over. The signal is a part of the script's state, and then of the step's, so each cut holds it or still owes it.

**Test.** `tests/end_to_end/test_script_ends.py`.
