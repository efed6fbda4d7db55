# empty-library-path-entry-dropped

Found by a model testing real programs and travelling software. A library in the run directory was not found through a trailing colon.

**Cause.** Empty entries were filtered out.

**Fix.** They mean the current directory. The test then showed a second cause: a rank's first shell kept Towline's entries, so `DIR:$LD_LIBRARY_PATH` had no empty one. It now starts without them, as later shells did.

**Test.** `tests/end_to_end/test_libraries.py`.
