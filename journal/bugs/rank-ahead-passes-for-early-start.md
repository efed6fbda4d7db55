# A rank that is always a set ahead can pass for one that wrote at the start too

What is left of [mixed-restart-set-counts](mixed-restart-set-counts.md), found by the models that fixed it and tried to break it.

**Was open.** Holding the rank shows whether the marker waits for its write ([workers-initial-state-fails-the-job](workers-initial-state-fails-the-job.md)). That settles
it for a file that is known to be a rank's state, by its number or by `--restart-files`. For any other, a marker that does not wait proves nothing: an
output server's snapshot is written in just that way, and passing its sets over would fail a sound job. So from the second set on such a file is let through.

Whether a restart reads the file does tell a state from a snapshot, but only once the set has counted. That was built, and the job's `reason` then names the file
(`test_a_job_says_so_if_a_restart_reads_a_file_that_always_led`). The job cannot be failed, since a rank that wrote its state at the start too looks the same, and runs rightly.

The same was shown for numbered files of which the marker's writer has none. By reading, it also goes for a marker that is quick in the first set and over 4 s slower in the next two,
and in a shared file for a part that is far smaller than the others, or
if all other ranks are ahead and the marker's writer has only the first part.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
