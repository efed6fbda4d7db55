# comm-free-deadlocks

Found by a model running the known bugs. `MPI_Comm_free` waited for an `MPI_Iallreduce` that needed a later send.

**Cause.** It waited so that the library would not give the context out again.

**Fix.** From level 2 it returns at once, and MPICH frees the communicator in the first blocking call that ends after the last request has gone. The first try held the communicator with an idle persistent request. With threads MPICH calls a request's free function under its lock, and releasing the hold there failed an assertion. Open MPI keeps that way, since [its callbacks must run at once](open-mpi-delete-callbacks-regress.md).

**Test.** `tests/other_mpis/test_habits.py`, `early_free`.
