# The flush at a marker hung a Fortran program with threads

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). One thread closed a file in a critical section.

**Cause.** The flush waited for a unit that another thread held. Only the closing thread's own locks were counted.

**Fix.** That flush was undone, before any release had it.

**Test.** `tests/files/test_restart_sets.py`, `test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces`, shows that there is no such flush.
