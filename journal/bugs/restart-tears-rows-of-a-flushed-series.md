# A restart doubled and tore rows of a Fortran series that was flushed before each marker

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md).

**Cause.** That fix took gfortran's buffer away, so the capture had what other ranks had begun to write for the next step.

**Fix.** That part was undone.

**Test.** `tests/files/test_restart_sets.py`, `test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces`.
