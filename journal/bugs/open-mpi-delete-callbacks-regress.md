# open-mpi-delete-callbacks-regress

Found by a model that tried to break the fixes of `MPI_Comm_free` and `MPI_Finalize`. Under Open MPI, a failing callback on `MPI_COMM_SELF` aborted `MPI_Finalize`, and a callback that waited for its own `MPI_Iallreduce` never ran.

**Cause.** Both fixes took MPICH's ways for Open MPI's. After a callback fails, Open MPI skips the rest and ends, so Towline closed the world in a library that had gone. And it calls callbacks inside `MPI_Comm_free`, which Towline had put off.

**Fix.** The closing barrier needs no library, and is made afterwards if the callback was skipped. Leaving it out would hang the ranks whose callbacks did not fail. Under Open MPI the free is not put off: an idle request keeps the context.

**Test.** `tests/other_mpis/test_habits.py`, `eager_callbacks`.
