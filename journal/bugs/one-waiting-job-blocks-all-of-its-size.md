# A job that might not span kept all later jobs of its size from spanning

Found by a model testing the scheduler under stress. Another user's job got no pilots until the first was cancelled.

**Cause.** A failure to place is remembered for all jobs of one shape, and the shape left out `max_slowdown`.

**Fix.** It is part of the shape, and a job with a limit and a profile has a shape of its own. The reason names the limit, and the sites that are
closed.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_job_that_may_not_span_keeps_no_other_job_from_spanning`.
