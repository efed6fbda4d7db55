# A template that is filled in the place of the job's executable script is accepted, and the job then fails with "Permission denied"

**Found by** the tester of the command line and the Python API. `submit --template go.in:go.sh -- ./go.sh`, where an earlier `go.sh` is executable and `go.in` is not. It waits in the queue, and fails with "./go.sh could not be started: Permission denied", though the user's `go.sh` is executable.

**Cause.** client/members.py, `_member`, examines the program on the disk before it fills the templates.

**Fix.** The filled file is executable if the file that it replaces is, as after `sed ... >go.sh`. Templates are now filled before the job is examined, so the tools that a filled script names go with the job.

**Left.** Some file must still have the program's name. The refusal says that it was not found.

**Test.** `tests/cli/test_stdin.py`, `test_a_put_is_refused_if_the_job_reads_something_that_was_made_from_the_file`.
