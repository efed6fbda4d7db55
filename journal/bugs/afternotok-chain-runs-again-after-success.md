# The user queues four spare legs with `afternotok`, the first leg succeeds, and the model is still run twice more

Found by a model testing what users report of other queues.

**Trigger.** Five jobs of one script, each with `afternotok` on the one before, which is a usual way to go on until a run succeeds. The first
completes.

**Result.** Job 2 fails without running, that failure satisfies job 3, and so jobs 3 and 5 run the model again from the finished run's files. Both
read `completed`.

**Cause.** A job whose own `afternotok` could not be met counted as one that had failed.

**Fix.** Such a job was not needed. It meets only `afterany`, and its other followers are not needed either. The stand-ins leave that judgement to the
coordinator.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_no_spare_leg_runs_after_a_success`.
