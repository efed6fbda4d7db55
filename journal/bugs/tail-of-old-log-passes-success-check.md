# The end of an old log passed the success check

Found by a model running the known bugs. `tail old.log >> new.log` made a failed run complete. So did `sed -i 1d` on the old
log.

**Cause.** Only whole copies were recognised.

**Fix.** A log that begins with two or more last lines of a file that the job had read does not count them, if more follows or
if the log has replaced that file.

**Tried.** Discounting such lines anywhere would fail sound jobs: a script greps the last log, and the model ends with the same
lines as last time. For the same reason a single copied line, or a tail with nothing after it, still counts. Nothing tells those
from a true success.

**Test.** `test_a_copy_of_an_old_log_shows_no_success` in `tests/pilot/test_jobs.py`.
