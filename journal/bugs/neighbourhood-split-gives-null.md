# neighbourhood-split-gives-null

Found by a model running MPICH 4.0's test `cmsplit_type`. A split by `MPIX_COMM_TYPE_NEIGHBORHOOD` gave `MPI_COMM_NULL`.

**Cause.** The constant is 2 in MPICH 3, 4 in 4.0 and 4.1, and 5 since. MPICH 5 took it for another type.

**Fix.** `native/fabric/mpich/earlier.c` translates it by [the version that the program's own library states](mpi-version-differs-from-header.md).
No other constant of Debian's `mpi.h` has changed its meaning.

**Test.** `tests/other_mpis/test_habits.py`, with the test of the version. No MPICH 3 was at hand.
