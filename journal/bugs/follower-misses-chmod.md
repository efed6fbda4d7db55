# A job makes an input executable, and the job that follows it finds the old mode

Found by a model testing chains and connectors.

**How it showed.** The first job runs `chmod +x hook`. The second has `afterok` on it, and runs the hook if it is executable. The hook is
skipped, and both jobs complete. A script that simply called it would fail.

**Cause.** A file counted as unchanged if its time and content were.

**Fix.** A change of mode is a write of its own, which is applied to whatever content the follower has. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
