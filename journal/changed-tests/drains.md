# A drain alone no longer leaves work with one copy

`test_down_waits_for_the_copy_of_a_job_that_has_left_a_drained_site`, in `tests/cli/test_stopping.py`, blocks the copy of a drained job's cut.

- **Old.** It then waited for the drain to stop the job and release its pilot. That stop [could lose the work](../drains.md), and no longer happens.
- **New.** The pilot also gets a notice, which does stop the job before its cut counts. Every wait and assertion is as it was.

A model that did not write the change found it as strict. It noted that `down` while a drained job is parked is no longer covered.
