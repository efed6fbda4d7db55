# After a restore, the stand-ins gave a new job the end of a lost one

Found by a model testing backups. `sbatch --wait` exited 0 and `sacct` said `COMPLETED` for a job that had failed, and its files never came back.

**Cause.** Ids were given out again. The ledger knew a job by its id alone, and an ended entry overrode the new one.

**Fix.** A new job's entry replaces any older one of its id. An entry also keeps the job's time of submission from the first poll, and a job with another time is not its own. A lost job that no poll had seen has no such time, so a job with its id that was not submitted through the stand-ins can still pass for it.

**Test.** `test_after_a_restore_a_job_does_not_pass_for_the_lost_one_with_its_id` in `tests/client/test_workflow_queue.py`.
