# A `singleton` job gets the rows of a trial that the user has abandoned

Found by a model that tried to break the fixes. It came with the new merge of chains.

**How it showed.** A trial appends `NaN` to a table and fails. The mended job runs under the same name. The next `singleton` job reads `NaN`
in the table.

**Cause.** `singleton` followed every namesake from its directory that had not been fetched.

**Fix.** It passes over a namesake that had failed or been cancelled, with no checkpoint, before the last namesake with files was submitted.
That one has either followed the trial, and passes its changes on, or has taken its place. The message for a clash also names `towline
remove`.

**Test.** `tests/client/test_marks.py`: `test_singleton_passes_over_a_failed_trial_whose_place_another_has_taken`.
