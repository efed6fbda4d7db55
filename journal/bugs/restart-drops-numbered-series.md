# A series that is saved as `series.STEP` lost its records from before a restart

Found by a model that tried to break the fixes. The fix of [restart-drops-growing-series](restart-drops-growing-series.md) had missed this shape.

**Cause.** Growth was followed by path, and no path came twice.

**Fix.** It is also followed by the name without its numbers. There it must come twice in a row, since restart files in text gain a digit now and then.

**Test.** `tests/files/test_restart_sets.py`, `test_so_does_one_that_is_saved_under_each_sets_number`.
