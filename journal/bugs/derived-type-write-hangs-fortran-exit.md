# One derived-type WRITE made a Fortran program hang at its end

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). It had one thread, and two files open at `END`.

**Cause.** By inference, such a WRITE releases a lock that it has not taken. The count of locks was then too low, and the flush at exit waited for its own thread.

**Fix.** That flush was undone, before any release had it.

**Test.** `tests/files/test_restart_sets.py`, `test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces`, shows that there is no such flush.
