# cart-sub-differs-from-mpich-4

Found by a model running the known bugs. `MPI_Cart_sub` with no dimension gave each rank a communicator, and under MPICH 4 only the first.

**Cause.** MPICH changed it. I guessed in version 5, but 5.0.1 still has the old way, and so has Intel MPI.

**Fix.** Submission looks at the library that the program would load, and notes it in `JobSpec.built_with`. The wrapper keeps the old way for those. Going by the library's name would have missed Intel MPI and builds from source, which have the wheel's.

**Test.** `tests/other_mpis/test_habits.py`, `no_dimension`.
