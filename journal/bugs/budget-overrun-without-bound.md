# A job with restart files kept paid workers beyond the budget

Found by a model testing the scheduler under stress. 363 slot-seconds of a budget of 90 were spent, and the worker still ran.

**Cause.** The job was only asked to leave, which waits for a cut.

**Fix.** Its jobs are stopped just before the budget ends, cut or no cut, and the scheduler wakes for that. The winding up starts earlier by the time
that the site's storage needs to write all its jobs. For a site that no leader can watch, see [cut-off-pool-overruns-budget](cut-off-pool-overruns-budget.md).

**Test.** `tests/scheduler/test_stalls.py`, `test_workers_end_within_the_budget_...`.
