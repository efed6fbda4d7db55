# A job failed if its workers kept their file of step 0

Found by a model that tried to break the fix of [removed-numbered-state-still-counts](removed-numbered-state-still-counts.md).

**Cause.** With that file counted, the set before passed for the present one. That was excused only if it had gone at every look, and at the first it was step 0's.

**Fix.** It is also excused if the rank has had a file too many at every look.

**Test.** `tests/files/test_restart_sets.py`, `test_numbered_pieces_that_are_merged_or_date_from_the_start_are_not_ahead`.
