# A job that is added to a running chain finds a file that the job which it follows has removed

Found by a model testing chains and connectors.

**How it showed.** Job 1 makes a file, job 2 rewrites it, and job 3 removes it, each with `afterok`. Job 4 is submitted with `afterok` on
job 3, after a poll has brought job 1 back. It finds job 1's version, skips its work, and completes.

**Cause.** A file was removed only if it equalled a version in the last job's inputs, so one from the middle of the chain passed for the
user's.

**Fix.** A removal is a write with a job and a time, and is applied unless the directory has had it or the user's file is newer. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
