# f08-unweighted-is-null

Found by a model testing messages and MPI. `MPI_UNWEIGHTED` through MPICH 4's `mpi_f08` crashed.

**Cause.** Its Fortran library reads two pointers that MPICH 4's `MPI_Init` set.

**Fix.** `abi/libmpich.c` defines and sets them. MPICH 4's `MPI_Init` sets no others for `mpi_f08`.

**Test.** `tests/other_mpis/test_habits.py`.
