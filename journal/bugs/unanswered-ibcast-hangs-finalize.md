# unanswered-ibcast-hangs-finalize

Found by a model testing messages and MPI. Workers posted an `MPI_Ibcast` that the root never joined, and `MPI_Finalize` hung.

**Cause.** The closing barrier took the communicator's next call number, which differed between the ranks. Any later blocking collective did too, and a broadcast could get the other's data.

**Fix.** From level 2, blocking and non-blocking calls have a context each, as in the libraries, and the closing barrier has a third. No communicator is duplicated for it. Unfinished calls are dropped after that barrier.

**Test.** `tests/other_mpis/test_habits.py`, `unanswered`.
