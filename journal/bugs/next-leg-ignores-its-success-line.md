# A chain's script has `#TOWLINE --success-text`, its model dies with status 0 in the second leg, and that leg and the next are `completed`

Found by a model testing batch scripts.

**Trigger.** A script with `#TOWLINE --success-text "ended normally"` submits itself with `--dependency=afterok:$SLURM_JOB_ID`. In the second leg the
model prints a fatal error and exits 0, as a Fortran `STOP` does.

**Result.** All three legs complete, and `run` exits with 0. Nothing says that the line was ignored.

**Cause.** A call accepted each `#TOWLINE` line that the first script had, and then cleared the success check, `--before`, `--after` and `--stdin`.

**Fix.** The new job gets what each line of its own script said at the first submission. See [the design](../same-job-whoever-submits.md).

**Test.** `tests/end_to_end/test_same_job.py`, `test_each_leg_has_the_success_check_of_its_own_script`.
