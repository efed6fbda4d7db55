# Files came back after `scancel` had returned

Found by reading. A tool clears up after `scancel`, so half-written files that come later pass for results.

**Cause.** `scancel` only tried each job's lock, and skipped a job while a poll or a submission held it. It then did not even record the cancellation. It also
left a completed job's files to later polls if its own try failed, and a poll took any `scancel`, of whatever job, for the one that it helped.

**Fix.** `scancel` waits for the locks of its jobs and of those that they follow, holds them throughout, and ends every one of its jobs. The lock that
told whether anyone was cancelling is gone.

**Cost.** An `sbatch` with a dependency waits for a running `scancel`.

**Test.** `tests/client/test_workflow_queue.py`, `test_scancel_waits_for_a_poll_that_is_bringing_files_back` and the test before it.
