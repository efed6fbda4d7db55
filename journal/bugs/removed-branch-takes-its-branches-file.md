# Removing a branch made a file of its own branch unreadable

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The first branch was removed and the parent wrote the file again. The second branch could no longer read its version.

**Cause.** The parent kept pieces only for lent checkpoints that were still stored.

**Fix.** The coordinator counts a job's loans, and each round carries the count. A change of the count seals what has been delivered.

**Test.** `test_a_loan_seals_and_only_the_users_own_rerun_gets_the_jobs_owner` in `tests/coordinator/test_deliveries.py`, and
`test_every_root_of_every_job_reads_as_it_first_did` in `tests/store/test_delivery_seals.py`.
