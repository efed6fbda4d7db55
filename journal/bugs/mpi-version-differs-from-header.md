# mpi-version-differs-from-header

Found by a model running MPICH's tests `baseenv` in C++ and all three Fortran interfaces. `MPI_Get_version` gave 5.0 to a program whose header said 4.0,
as the manual admitted.

**Cause.** The program runs on Towline's MPICH.

**Fix.** At submission, `programs/mpi.py` asks the program's own library in a process of its own, which took 30 ms. `native/fabric/mpich/earlier.c` gives that answer.

**Not taken.** Judging the version by the library's symbols is a guess, since a library may have some calls of a later standard.

**Test.** `tests/other_mpis/test_habits.py`.
