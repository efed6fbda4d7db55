# After a forward clock step and a failover, a cancel gave up at once

Found by a model testing the core from outside. The reason said "that took over 900 s" after a few seconds.

**Cause.** The wait was the difference of two Unix times from different terms.

**Fix.** It is timed by stopwatches on the leader's steady clock, which start again with each term. `usage` of a running job still grows by such a
step.

**Test.** `tests/coordinator/test_halts.py`, `test_a_cancel_waits_for_a_slow_copy_on_any_wall_clock`.
