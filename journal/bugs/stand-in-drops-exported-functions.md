# The user exports a shell function and submits through the stand-in for `sbatch`, and the job skips each call of it and reads `COMPLETED`

Found by a model testing what users report of other queues.

**Trigger.** `export -f set_viscosity; sbatch job.sh`, on a host whose `/bin/sh` is dash, as on Debian and Ubuntu.

**Result.** The script prints "command not found" and goes on with the old namelist. A variable with a dot or a hyphen in its name is lost in the same
way, with no message at all.

**Cause.** Each stand-in was a script for `/bin/sh`, and dash drops every variable whose name is no identifier.

**Fix.** The stand-ins start with `bash -p`, which passes those on unread. Stand-ins that are already installed must be written again.

**Test.** `tests/end_to_end/test_same_job.py`, `test_submit_the_stand_in_and_a_job_make_the_same_job`.
