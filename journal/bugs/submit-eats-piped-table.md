# `submit --parameters /dev/stdin` found no rows

Found by a model that tried to break the fixes. The fix of [submit-drops-stdin](submit-drops-stdin.md) had brought it in.

**Cause.** The pipe was read as the job's input first.

**Fix.** Input that is the table is not the job's, in `run` too.

**Test.** `tests/cli/test_jobs.py`, `test_a_table_may_be_piped_in`.
