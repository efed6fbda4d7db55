# A loop chains legs with `sbatch --dependency=$after`, which is empty for the first leg, and no leg is submitted

Found by a model testing what users report of other queues.

**Trigger.** `--dependency=` with an empty value. In a job, the same call fails that job.

**Result.** "it has --dependency=, which must be singleton, or afterok, afterany or afternotok with job ids".

**Cause.** The empty text was split into one empty entry.

**Fix.** An empty value means no dependency.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_the_first_member_can_submit_the_analysis_of_all`.
