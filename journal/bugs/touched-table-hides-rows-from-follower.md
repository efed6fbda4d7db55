# The user touches or adds to a table that began empty, and a follower silently lacks the earlier job's rows

Found by a model that tried to break the fixes.

**How it showed.** `touch table` came before each `sbatch`. The follower read only its own row.

**Cause.** A newer file with nothing in common with the job's counted as begun afresh, though it had been empty.

**Fix.** An empty file gets the job's lines. If the user has written into it, nothing shows whether that was an append, so the follower
fails and says to fetch first.

**Test.** `tests/store/test_following.py`: `test_a_table_that_began_empty_loses_no_row_in_silence`.

**For users.** If you touched or added to a table before an earlier job's rows were back, that job's follower may have run without them.
