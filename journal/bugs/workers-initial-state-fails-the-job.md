# A job failed if its workers wrote their state at the start too

Found by a model that tried to break the fixes. Rank 0 wrote only the marker, between two barriers. Every set was passed over. `7f5d46f` ran it.

**Cause.** By counts, such a worker is the same as one that is always a set ahead ([mixed-restart-set-counts](mixed-restart-set-counts.md)).

**Fix.** They differ in whether the marker waits for the write. So a rank whose state has led by one since the first set is held as it closes the file, for 2 s
and then for 4 s, plus twice the usual time until the marker, and at most 10 s. If the marker comes meanwhile, the rank is ahead. If it is put off both
times, the lead is allowed for (`pilot/files/awaited_writes.py`).

**Cost.** Such a job loses about 6 s in each incarnation, and its first two sets. One in which all ranks write at the start, with no marker, loses the time too.

**Failed try.** One hold, with any later marker as proof, let the older case's torn set count: its marker takes 3 s in just that set.

**Test.** `tests/files/test_restart_sets.py`, `test_a_file_that_was_also_written_at_the_start_is_not_ahead` and the test before it.
