# A whole set is dropped if its rank then exits with an error on purpose

Found by a model that tried to break the fix of [aborted-marker-counts-as-whole](aborted-marker-counts-as-whole.md). Segments that were chained by `exit 75` and
`--retries` started over each time, until the job failed.

**Fixed** for a marker that is renamed into place or touched, which no failure does. The test is `test_only_a_marker_that_is_written_in_place_may_be_torn_by_a_failure`
in `tests/files/test_restart_sets.py`.

**Was open** for one that is written in place. Its calls are those of a Python program that raises inside `with open(...)`, whose set gave a wrong answer in silence.
Lost work is the lesser harm.

**Failed try.** Trusting the statuses that mean "run me again", 75 and 85. The lead also had to finish the cut's write, and the coordinator to keep the cut past the
exit. Three chained segments then printed `1 2 3` in a lab. It was undone, since [a torn set could count](exit-85-counts-torn-set.md).

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
