# members-share-wtime-seed

Found by a model following earlier testers' leads. Six members that took a seed from their first `MPI_Wtime` completed with equal results.

**Cause.** Towline's `MPI_Wtime` counted from its own first call.

**Fix.** The first value is the wall clock's seconds since the full hour, as in MPICH. It goes on by the steady clock. Adding the whole Unix time was the obvious fix, but a seed in milliseconds then overflows an `int` to one value, and a double keeps only 240 ns.

**Test.** `tests/other_mpis/test_habits.py`, `first_time`.
