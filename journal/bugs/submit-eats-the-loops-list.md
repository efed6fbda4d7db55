# `mapfile ids < <(towline submit ...)` in a loop took the rest of the loop's list

Found by a model that tried to break the fixes. The fix of [submit-drops-stdin](submit-drops-stdin.md) had brought it in.

**Cause.** Only the parent's descriptor 0 was compared, and the shell had pointed that elsewhere for the moment.

**Fix.** All of the parent's descriptors are compared, and a file is never taken once somebody has begun to read it.

**Test.** `tests/cli/test_jobs.py`, `test_submit_takes_a_redirected_file_but_nothing_from_a_loop`.
