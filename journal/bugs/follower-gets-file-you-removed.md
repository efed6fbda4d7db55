# The user removes a bad file while a chain runs, and the next job gets it back

Found by a model testing chains and connectors.

**How it showed.** Job 1 makes two files, and is brought back. While job 2 runs, the user removes one, and submits job 3 with `afterok` on
job 2. It reads both, and completes.

**Cause.** The second job passed the first one's file on as its own change.

**Fix.** The submission says whose changes the directory has had, and those are not applied again. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
