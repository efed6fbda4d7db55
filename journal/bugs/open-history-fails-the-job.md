# A new header in an open history kept every set from counting

Found by a model that tried to break the fix of [open-restart-file-is-not-guarded](open-restart-file-is-not-guarded.md), which had brought it in.

**Cause.** Every changed file that the marker's writer had open was taken for part of its share.

**Fix.** One that has grown from set to set, and of which at most half was overwritten, is a history. Asking that its last byte be untouched was
dropped, since NetCDF writes whole pages. Holding each rank at its marker could deadlock ranks that talk before theirs.

**Test.** `tests/files/test_restart_sets.py`, `test_an_open_history_may_get_a_new_header_after_the_marker`.
