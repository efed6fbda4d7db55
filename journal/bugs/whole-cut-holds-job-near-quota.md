# Near a quota, a large last cut keeps a job where it should not stay

What is left of [urgent-job-blocked-though-cut-fits](urgent-job-blocked-though-cut-fits.md), found by the model that fixed it. It has been shown on the scheduler alone.

**Open.** Three moves by choice are never called off for lack of room: out of reserved slots, from a slow span, and from a pilot beyond a lowered limit.
They still take the next cut to write as much as the last, and wait for a periodic cut that shows otherwise. No work is lost.

**Not tried.** Without the guess they could lose work. To call them off, the scheduler must first learn to tell when a notice or a wall limit has made such a move necessary meanwhile.

**Test.** `tests/known_issues/test_scheduling.py`.
