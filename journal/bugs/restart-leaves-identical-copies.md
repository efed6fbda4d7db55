# A restart left a copy beside a file with the same bytes

Found by a model running the known bugs. `grid.txt.before-restart-1` equalled `grid.txt`.

**Cause.** Only the origin of bytes was looked at, never their values.

**Fix.** For the final output, `earlier_copies.py` reads both from the store, and leaves a copy out if the file or a later copy begins with it. It
stops at the first chunk that differs, so only equal files are read whole.

**Tried and rejected.** Comparing at every cut would read an equal file again each time. So a fetch of a running job may still show such a copy.
Comparing chunk names does not work, since small files share chunks.

**Test.** `tests/files/test_restart_sets.py`, `test_no_way_of_starting_anew_loses_records`.
