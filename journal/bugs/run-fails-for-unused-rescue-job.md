# A script submits a rescue job with `afternotok` and then succeeds, and `run` exits 1

Found by a model testing chains and connectors.

**Trigger.** Under `towline run`, the script calls `sbatch --kill-on-invalid-dep=yes -d afternotok:$SLURM_JOB_ID rescue.sh`, and exits 0.

**Result.** `run` says "job 2 failed: it needs job 1 to fail, which completed", and exits 1. Such a script can never exit 0.

**Cause.** `run` counted every job of the chain that had not completed.

**Fix.** It leaves out a job that a script has submitted, if that was not needed.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_no_spare_leg_runs_after_a_success`.
