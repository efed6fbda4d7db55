# Members that outran their `--time` were killed unsaved at a wall limit

**Fixed.** A model testing storms found it. Twenty members, whose cuts take 50 s in all, should have ended 30 s before their pilot. They ran on, and 11 were killed with 108 to 116 s unsaved, which was nearly all that they had done.

**Cause.** A job that should end in time had no place in the order of writes, and was spared every other cut too.

**Fix.** Such a job has a place for a first cut, takes it while it runs, and is not stopped. See [the decision](../cut-first-and-keep-the-ranks.md).
With real processes all twenty then had a checkpoint from their place. Ten lost nothing, and the others 35 to 83 s.

**The script that showed it still fails,** since it demands that nobody lose 3 s. But 50 s of writes do not fit in the 30 s after the estimate, so only stopping members whose estimate may be right could pass it.
Its replacement demands that each member be cut at its place, that all those cuts fit before the end, and that nobody be stopped.

**Tests.** `tests/scheduler/test_known_ends.py`, `test_members_that_should_end_in_time_are_cut_at_their_places_and_not_stopped` and `test_nothing_that_is_known_of_a_job_spares_it_the_first_cut`.
