# A half-written marker counts if its rank fails only later

What is left of [aborted-marker-counts-as-whole](aborted-marker-counts-as-whole.md), found by the model that fixed it.

**Fixed** where the script closes the marker, as in `model > marker`. The set now waits 20 s as well if a process that had the marker open has failed, and
nothing was written to it afterwards. The test is `test_a_marker_that_a_rank_closes_as_it_fails_does_not_count` in `tests/pilot/test_moves.py`.

**Was open** if a signal kills that process, since only its parent hears of it. And a script may copy its logs for minutes before it passes the model's failure on. By then the set looks like a sound one with a later failure, which is what retries are for.
Waiting for the next set would cost every move a whole set's work.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
