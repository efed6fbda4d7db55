# Fetching a failed try again, after its rerun, set a shared table aside

Found by a model that tried to break the fix of [rerun-appends-after-its-first-try](rerun-appends-after-its-first-try.md).

**Cause.** Both had one entry in the ledger, so the shorter try looked like a job that had taken rows back.

**Fix.** Each has its own entry.

**Test.** `tests/client/test_appending.py`, `test_a_reruns_lines_take_the_place_...`.
