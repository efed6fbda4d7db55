# `chmod +x` of a brought tool succeeded, and was lost at a move

Found by the tester of the working directory. After the move the tool got "Permission denied", and the job completed without it.

**Cause.** A change of mode or times by path was never judged, and so changed the node's copy of the bundle.

**Fix.** It is judged like any other change outside, as is a folder's mode. A call that sets the mode which the job is shown already succeeds, and does nothing. The times of a folder or a link [followed later](times-of-outside-folder-change-unjudged.md).

**Test.** `test_a_change_outside_is_refused_unless_its_directory_was_named` in `tests/files/test_refusals.py`.

**Cost.** A script that really changes such a mode fails even if it would never have moved.

**For users.** A job that changes the mode or times of a file outside its directory now fails, so run such a `chmod` before you submit.
