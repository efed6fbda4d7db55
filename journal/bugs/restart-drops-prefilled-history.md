# A history made of fill values lost its records from before a restart

Found by a model running the known bugs. 120 of 200 records were left, there was no copy, and the job completed.

**Cause.** Replacing the fill values looked like a routine rewrite of the whole file, and that dropped the copy which had been kept.

**Fix.** A copy is kept whenever a byte is gone. It goes only if the file begins with it, or it is shown to belong to a restart set, which one
overwrite in place does not show. See [restart-sets.md](../restart-sets.md#copies-without-guesses).

**Test.** `tests/files/test_restart_sets.py`, `test_no_way_of_starting_anew_loses_records`.
