# `apply` emptied every store

A model testing the tools for operators found it. Both sites' stores got a new `path` in one edit. `apply` exited 0, results were reported as destroyed, and the running job failed, in four runs of five.

**Cause.** Nothing looked at what an edit does to the stores, so all depended on a repair being quicker than the next restart.

**Fix.** Each site says whether the edit leaves data behind, and the coordinator whether anything depends on it. An edit of two sites that hold data is refused before anything stops, so no race is left. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_unsafe_edits_stop_nothing_and_the_remedy_works` in `tests/install/test_apply.py`, and `tests/coordinator/test_store_check.py`.
