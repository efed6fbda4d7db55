# Two jobs append to one table, and a third that follows both reads it without the rows of one of them

Found by a model testing chains and connectors.

**How it showed.** Job 1 appends a row and runs on. Job 2 appends a row later, and is brought back. Job 3 is then submitted with `afterok`
on both. It reads only job 2's. All complete, and the table in the directory has both rows, so nothing shows the loss.

**Cause.** The follower's table had the later date, so it passed for the user's edit and stayed.

**Fix.** An append is recorded with its range of bytes, and is added to the follower's file unless the directory has had it. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
