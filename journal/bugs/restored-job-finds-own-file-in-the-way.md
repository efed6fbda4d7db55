# A job that ran again after a restore found its own file in the way

**Found by** a model testing backups and upgrades.

**How it showed.** A job that had completed after the backup ran again, and stayed paused.

**Cause.** The ledger was deleted when the job first completed.

**Fix.** The ledger stays, shortened to the job's own files.

**Test.** `test_a_completed_job_that_runs_again_after_a_restore_replaces_its_own_file` in `tests/store/test_delivery_seals.py`.
