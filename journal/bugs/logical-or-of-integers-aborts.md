# logical-or-of-integers-aborts

Found by a model testing messages and MPI. `MPI_LOR` on `MPI_INTEGER` was an error.

**Cause.** MPICH 5 checks such pairs more strictly than MPICH 4 and Intel MPI.

**Fix.** Every reduction maps Fortran's integers and characters to C's, and has a user's operation do logical ones on reals. A table of 25 types by 10 operations under the three libraries gave the list.

**Test.** `tests/other_mpis/test_habits.py`, `odd_reductions`.
