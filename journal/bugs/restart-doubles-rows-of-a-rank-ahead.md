# A model that flushed before its restart file got a row twice

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). While rank 0 wrote the marker, rank 1 buffered the next step's row and closed a snapshot.

**Cause.** Any file that was closed at most twice for a set was guessed to be the rank's state, and caused a flush.

**Fix.** That flush was undone, before any release had it.

**Test.** `tests/files/test_restart_sets.py`, `test_closing_any_other_file_flushes_nothing`, shows that there is no such flush.
