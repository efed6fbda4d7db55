# Closing a file in the middle of a row mixed the rows of a shared table

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). Two ranks appended whole, flushed rows to one file, and saved a field between two cells.

**Cause.** That close flushed half a row. The model that made the fix had seen this by reading, and wrongly judged it too rare.

**Fix.** That flush was undone, before any release had it.

**Test.** `tests/files/test_restart_sets.py`, `test_closing_any_other_file_flushes_nothing`, shows that there is no such flush.
