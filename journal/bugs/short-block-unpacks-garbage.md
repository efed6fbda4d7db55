# A block that was shorter than its room filled the rest with garbage

Found by a model testing programs, with `MPI_Gatherv`, `MPI_Scatterv` and `MPI_Alltoallv` of a type with holes.

**Cause.** Such a type is received into a copy, and all of the copy was unpacked, whatever had arrived.

**Fix.** A call cuts each block to what came, and only that is unpacked, even if it ends inside an element (`native/fabric/mpi/requests.c`, `datatypes.c`).

**Rejected.** Packing the old contents first costs every such call a second pass, and puts stale bytes over a neighbour's if rooms overlap.

**Test.** `tests/other_mpis/test_habits.py`, `short_blocks`.
