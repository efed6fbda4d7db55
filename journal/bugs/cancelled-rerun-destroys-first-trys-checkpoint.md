# A cancelled rerun destroyed the first try's checkpoint

**Found by** a model testing the clients.

**How it showed.** A rerun wrote a file with other bytes and was cancelled. The first try could then be neither fetched nor resumed.

**Cause.** A replaced version was kept only if the present try's roots named it.

**Fix.** All that another try entered in the ledger is sealed, and its pieces go to `earlier-jobs` when it is replaced.

**Test.** `test_only_the_version_from_before_a_rerun_or_a_loan_is_kept` in `tests/store/test_delivery_seals.py`.
