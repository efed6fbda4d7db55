# The rerun of a completed job could not deliver

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The rerun stayed paused, with the first try's files in its way.

**Cause.** The ledger was deleted when a job completed.

**Fix.** The ledger stays, shortened to the job's own files.

**Test.** `test_only_the_version_from_before_a_rerun_or_a_loan_is_kept` in `tests/store/test_delivery_seals.py`.
