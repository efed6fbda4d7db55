# A second put replaced a file before the restarted job had read it again

Found by the first test of `put` with kills, before any release. A script printed and removed a file called `mail`. It got "one", and lost its pilot. "two" and
a stop file were put while it was queued. It printed nothing.

**Cause.** All three were tied to the checkpoint of the first, so the restored job found only the last of each name.

**Fix.** After a restart that repeats an event, or the job's start, new events get a later checkpoint, and wait until the lost work is done again.
See [user-events](../user-events.md#what-is-still-timed-and-why). So `put` into such a job returns only once it runs again, unless it is held.

**Test.** `test_a_file_that_the_job_takes_away_does_not_come_back_at_a_restart` in `tests/end_to_end/test_put.py`.
