# handled-error-returns-success

Found by a model running MPICH's Fortran test `uerrhandf`. A program built with MPICH 4.0 or Intel MPI set an error handler that returns. A send,
put or file read that then failed gave `MPI_SUCCESS`, so the program went on with data that it never got.

**Cause.** Since 4.3, MPICH drops the error once a program's handler has run. The wheel's own `mpiexec` shows the same.

**Fix.** `native/fabric/mpich/errors.c` calls each such handler itself, and returns to just after the instruction with which MPICH clears the result.
It checks the instructions first, and the test fails with a build that has others. `MPI_Comm_call_errhandler` and its like still succeed. A program
built with Towline's own MPICH keeps that library's way. One built with 4.3 to 5.0.1 now gets the error, as the standard says.

**Not taken.** The only other place to change a result is a wrapper around each of some 600 calls: the wheel has no QMPI. Replacing the outer call's
return address needs an unwinder, and so `libgcc_s` in every rank.

**Failed try.** The compiler dropped the first write to the return address as a dead store.

**Test.** `tests/other_mpis/test_habits.py`, with `programs/handlers.cpp`.
