# The user points a link at other forcing while a chain runs, and the next job reads the forcing that an earlier job had chosen

Found by a model testing chains and connectors.

**How it showed.** Job 1 links `forcing.nc` to `a.nc`, and is brought back. While job 2 runs, the user links it to `b.nc`, and submits job 3
with `afterok` on job 2. It reads `a.nc`, and completes.

**Cause.** Only regular files were protected, and the second job passed the first one's link on as its own change.

**Fix.** The submission says whose changes the directory has had, and those are not applied again. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
