# Near a quota, a large last cut keeps a job where it should not stay

What is left of [urgent-job-blocked-though-cut-fits](urgent-job-blocked-though-cut-fits.md), found by the model that fixed it. It has been shown on the scheduler alone.

**Cause.** Three moves by choice are never called off for lack of room: out of reserved slots, from a slow span, and from a pilot beyond a lowered limit.
So they take the next cut to write as much as the last, and waited for a periodic cut that showed otherwise. That could be an hour away.

**Fix.** If only that guess holds such a move up, the job's next periodic cut is due at once, at most twice. The ranks run on meanwhile, so no work is at risk. It still gives way to more urgent cuts.

**Not tried.** Calling these moves off. The scheduler would first have to tell when a notice or a wall limit has made one necessary meanwhile.

**Test.** `test_a_job_beyond_a_limit_whose_last_cut_...` in `tests/scheduler/test_excess.py`.
