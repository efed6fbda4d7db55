# `remove` refused a completed job, which still held its slots

A lead from a model's testing, seen after a failover. It repeated in the simulation with an agent that is away.

**Cause.** A job's output can count before its ranks are proven dead, which takes up to a lease if an agent is silent or new. The slots must wait for
that, but a script of `wait` and `remove` failed by chance.

**Fix.** The coordinator holds the request until the slots are free, for up to a minute.

**Test.** `test_remove_waits_for_the_slots_that_an_ended_job_still_holds` in `tests/coordinator/test_controls.py`.
