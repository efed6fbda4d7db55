# The flush at a marker ran Python out of memory

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). With 2 million objects and 100 open files, a rank passed 1 GB.

**Cause.** All objects were listed once for each descriptor, and a cycle kept each list.

**Fix.** That flush was undone, before any release had it.

**Test.** `tests/files/test_restart_sets.py`, `test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces`, shows that there is no such flush.
