# A job chooses its forcing with `ln -f era_1991.nc forcing.nc`, and the job that follows it reads the old forcing

Found by a model testing chains and connectors.

**How it showed.** The first job replaces an input with a hard link to another input, which it leaves unchanged. The second has `afterok` on
it. It reads that of 1990, and completes.

**Cause.** A file was looked up by the first name of its inode, so a new name passed for an untouched input.

**Fix.** Entries are compared path by path, and a file's names stay one file in the follower. See [the design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
