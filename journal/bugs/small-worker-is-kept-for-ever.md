# A worker that was too small for the waiting job was kept for ever

Found by a model testing the scheduler under stress. None was requested in its place. After a restart the job failed as one that can never fit.

**Cause.** Its slots counted as wanted. And a term's first node was taken for the site's largest.

**Fix.** An idle pilot that is of no use to any job which lacks slots is released after `idle_pilot_s`. The memory that a job had at a site, and the
largest node of the last term, are a floor for what is learned. A job that has run is never refused.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_worker_that_is_too_small_is_replaced`.
