# Setting a marker's mode after closing it stopped all checkpoints

Found by a model testing checkpoints. With `shutil.copy` the job failed after a minute, for a marker that "was not yet closed".

**Cause.** Every change but a removal made a file wait for a close.

**Fix.** Only writes, resizes, renames and the creation of a regular file do.

**Test.** `tests/files/test_restart_sets.py`, `test_what_changes_no_content_leaves_a_marker_closed`.
