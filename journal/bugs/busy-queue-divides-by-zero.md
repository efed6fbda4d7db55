# A site that granted nothing ended the term with a division by zero

Found by a model testing the scheduler under stress. It took a slow queue, and jobs that gave `--time`.

**Cause.** The probe's wall time divided the work by the site's slots, which were believed to be none.

**Fix.** It divides by one node's at least. The scheduler has no other division by that limit.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_queue_that_has_become_slow_...`, with `time_s`.
