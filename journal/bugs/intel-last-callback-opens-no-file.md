# intel-last-callback-opens-no-file

**Fixed.** A lead of a model reviewing the fixes of `MPI_Finalize` said that MPI-IO in a delete callback of `MPI_COMM_WORLD` aborts. Six ways of using it
there and on `MPI_COMM_SELF` ended as under their own launchers with MPICH 4.0 and 5.0 and Open MPI 4.1 and 5, aborts included. One differs: under
Intel MPI, a program may open its first file in that callback.

**Cause.** MPI-IO starts by setting an attribute on `MPI_COMM_SELF`, which MPICH has freed by then.

**Tried.** That call cannot be wrapped: the library makes it directly, with no entry in its table of relocations. Starting MPI-IO earlier does not help,
since it then ends with `MPI_COMM_SELF`, and a later open aborts, also under Intel MPI.

**Fix** (`native/fabric/mpi/files.c`). The call need not succeed: the attribute only frees memory at the end, and MPI-IO ignores the result. With `MPI_COMM_SELF` gone, MPICH gives the error to the world's
handler. So for the length of such an open, that handler is `MPI_ERRORS_RETURN`. The open's own errors go to the handler of files, as before.

**Test.** `tests/other_mpis/test_habits.py`, `first_file_at_the_end`.
