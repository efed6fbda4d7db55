# In `external32`, a Fortran complex number's parts are the other way round than at home

Sighted by a model testing programs, and reproduced by the model that tried to fix it.

**Cause.** MPICH 4.0 and Intel MPI reverse all bytes of `MPI_COMPLEX` and `MPI_DOUBLE_COMPLEX` at once, which puts the imaginary part first. MPICH 5.0.2 reverses each
part, as the standard says. What a job both writes and reads is right. `MPI_COMPLEX8`, `MPI_COMPLEX16` and C's float and double complex types agree everywhere.
Intel MPI departs from the standard twice more: it only reverses a `long double`, and does not convert a struct of mixed types at all.

**Tried.** A wrapper of `MPI_Pack_external` that passes `MPI_DOUBLE` for `MPI_COMPLEX`. That call then gave the old bytes. A file view in `external32` did not,
since MPI-IO converts inside the library. The two agree with each other at home and today, so a program that packs a record and reads it through a view would have
begun to get wrong numbers in silence.

**Fix.** The job fails at the first pack, unpack or file view that holds a disputed type, unless it has `TOWLINE_EXTERNAL32=standard` (`native/fabric/mpich/external32.c`).
A view of bytes fails too, since data of any type may pass through it. Checking each access instead would take wrappers of 56 more calls.

The list of types is measured. Of 44 types, packed and written through a view by Debian's MPICH 4.0, Intel MPI 2021.19 and MPICH 5.0.2:

| Types | MPICH 4.0 | Intel MPI |
|---|---|---|
| `MPI_COMPLEX`, `MPI_DOUBLE_COMPLEX`, and a vector of them | Parts swapped | Parts swapped |
| `MPI_LONG_DOUBLE`, `MPI_C_LONG_DOUBLE_COMPLEX` | Same | Only reversed |
| `MPI_REAL16` | Same | Zeros, or bytes that were never set |
| Structs of mixed types, and pairs such as `MPI_FLOAT_INT` | An error, as under MPICH 5 | Not converted. Towline gives the error, so nothing is silent |
| `MPI_LONG` through a view | Four bytes that were never set follow the value, under all three | The same |

Giving the old bytes, by a type with its two parts swapped, was not built: every derived type would have to be rebuilt around it, in each of those 56 calls.

**Test.** `tests/other_mpis/test_external32.py`.
