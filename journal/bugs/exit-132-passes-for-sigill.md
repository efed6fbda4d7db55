# An exit status of 132 passes for SIGILL

A lead from a model that read the fix of [older-site-fails-job-with-sigill](older-site-fails-job-with-sigill.md). Such a job runs once more for each older site, with no retry used, and then fails.

**Fixed for `MPI_Abort`,** whose code the node now reports as such.

**Open for a plain exit,** which is also how MPICH aborts a job of one rank. A shell, `time` and other wrappers report their child's SIGILL in just this way, and the node sees only the wrapper's end.
Looking for "Illegal instruction" in stderr was considered. A script may redirect that, and its sound job would then fail, where now a failing job only costs time.
Recording each death by SIGILL, in the crash handler or in the parent's `wait`, has the same fault. A program whose own handler ends with `exit(128 + signal)` would leave no record.

**Tests.** `tests/cli/test_processors.py`, and `tests/known_issues/test_deployments.py` for what is open.
