# SIGKILL of `run` deleted the job's only copy

Found by a model reviewing the manual's caveats. With no deployment, `kill -9` of `towline run` left neither the job's files nor its counted
checkpoints.

**Cause.** The supervisor deleted the temporary home when `run`'s pipe closed, unless `run` had lived to mark it. So every path that forgot the mark,
or could not reach it, lost the data.

**Fix.** `cli/custody.py` makes the mark before the submission, and removes it in one place, once files and output are delivered. Keeping the home was
not enough: the supervisor kills the pilot as it ends, so only the last checkpoint would have been left. A small `sh` process now holds the
supervisor's pipe too. If `run` vanishes, or leaves on a second Ctrl-C, it cancels the job, which saves the files as they stand, and prints the
command that fetches them.

**Tried and rejected.** Having that process also write the files back: a user who kills `run` often starts it again at once, and a write into the
directory that is being uploaded would be a new race. Putting the cancel in the supervisor: `host/` would have had to import the client. Cancelling
after every error: with a full disk the cancel waits, and `run` would hang on it.

**Test.** `tests/cli/test_run.py`, `test_however_run_ends_it_leaves_its_work_and_nothing_else`. Its SIGKILL row used to assert the deletion.
