# A kill that came sooner than its notice had said was missed

**Fixed.** A model testing storms found it. Two members ran on under 120 s of notice, and then got SIGTERM with 12 s until SIGKILL. One was killed with 44 s unsaved.

**Cause.** Only the event of the first warning had the departures planned again. Any other way to an earlier deadline waited for a tick.

**Fix.** `State.set_end` is the one setter of a pilot's deadline and notice, and marks the plan stale on a real change. `Departures.plan` derives every departure from those two. A deadline that jitters by less than `deadline_precision_s` causes no new plan.
`why` now says that a job runs on, and for how long. Copying the handler into two more places was rejected, since the next path would have been missed too.

**Tests.** `tests/scheduler/test_known_ends.py`, `test_an_end_that_is_brought_forward_is_met` and `test_a_deadline_that_only_jitters_is_not_planned_for_again`.
