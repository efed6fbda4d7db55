# A rerun dropped the right bytes for a damaged copy

**Found by** a model reviewing the design of the core.

**How it showed.** A delivered copy was damaged but kept its size and time. A rerun made the same file, completed, and dropped it.

**Cause.** The copy was compared with the ledger by size and time alone.

**Fix.** A try that has not itself recorded a stored file's naming reads the copy. Damage looks like an edit, so the rerun is paused with the file's
name, and the stores keep the right bytes.

**Test.** `test_a_rerun_does_not_drop_a_file_for_a_damaged_copy` in `tests/store/test_delivery_meddling.py`.
