# A series that shows a sign of a state loses its records if a restart begins it anew

What is left of [constant-size-series-loses-records](constant-size-series-loses-records.md), found by the model that fixed it.

**Cause.** A series of one size that the restarted program reads, and then starts again, makes the calls of an array of results that it reads and goes on
filling. Being read was taken for proof.

**Fixed** by their bytes. Where most of what one version changed stays in the next, up to 16 of those bytes are noted, checked at each set, and saved with the
checkpoint. If half of them are gone in the first version after a restart, the copy is kept. The array still has them. Asking for both signs instead would
have added a copy to every job with such an array. The test is `test_a_series_of_one_size_is_kept_although_the_restart_reads_it` in `tests/files/test_restart_sets.py`.

The rule that spared a grown file of up to 128 bytes lost short series too. A grown file is now spared only if it is a text that has kept its number of words
(`test_a_short_series_that_gains_words_is_kept_although_its_next_run_is_as_long`).

**Was open.** Two versions cannot show which bytes stay, and a file with a new name for each set has only one. A series whose
records all shift at each set, with the newest first, changes its bytes as a status file does. By reading, so does one that shares its file with a larger
part that is renewed. A restart by hand loses these records too.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
