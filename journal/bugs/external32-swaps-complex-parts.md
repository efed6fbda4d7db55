# In `external32`, a Fortran complex number's parts are the other way round than at home

Sighted by a model testing programs, and reproduced by the model that tried to fix it.

**Open.** MPICH 4.0 and Intel MPI reverse all bytes of `MPI_COMPLEX` and `MPI_DOUBLE_COMPLEX` at once, which puts the imaginary part first. MPICH 5.0.2 reverses each
part, as the standard says. What a job both writes and reads is right. `MPI_COMPLEX8`, `MPI_COMPLEX16` and C's float and double complex types agree everywhere.
Intel MPI departs from the standard twice more: it only reverses a `long double`, and does not convert a struct of mixed types at all.

**Tried.** A wrapper of `MPI_Pack_external` that passes `MPI_DOUBLE` for `MPI_COMPLEX`. That call then gave the old bytes. A file view in `external32` did not,
since MPI-IO converts inside the library. The two agree with each other at home and today, so a program that packs a record and reads it through a view would have
begun to get wrong numbers in silence.

**Test.** `tests/known_issues/test_programs.py`.
