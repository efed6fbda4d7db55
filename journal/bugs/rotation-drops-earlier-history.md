# A history that is renamed each month lost its records from before a restart

Found by a model testing `--checkpoint files`. 105 of 120 records were left.

**Cause.** Versions were compared by path, so the new file after a rename passed for a rewrite.

**Fix.** Only discarding or overwriting a file counts as replacing it. A rename loses nothing, and proves nothing. See
[restart-sets.md](../restart-sets.md#copies-without-guesses).

**Test.** `tests/files/test_restart_sets.py`, `test_no_way_of_starting_anew_loses_records`.
