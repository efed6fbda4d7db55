# A job that had grown ran on through its notice, and was killed unsaved

**Fixed.** A model testing storms found it. Two jobs had filled 300 MB since their last cut, so that a cut took 38 s. With 70 s of notice and nowhere to go, both ran on for 25 s and lost all their work, with no fault at all.

**Cause.** The last cut was timed from the size of the one before. The cut that should have covered a wrong guess was skipped for little unsaved work, was called off by the last cut, and was not copied.

**Fix.** Under a notice a job takes a first cut at once, which is copied and never called off. The last cut goes by what that took. A periodic cut that is under way is hurried and copied in its place. See [the decision](../cut-first-and-keep-the-ranks.md).
The lead's own last resort called that cut off too, when the coordinator was away. It now calls off only a cut that races no end.

Having the lead report its sizes was rejected. It is a better guess, and a slow node or slow storage still defeats it.

**Tests.** `tests/scheduler/test_known_ends.py`, `test_its_work_is_stored_and_copied_in_time_though_its_cuts_have_become_slow` and the three after it. `tests/pilot/test_lead_checkpoints.py` has the last resort.
