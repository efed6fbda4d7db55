# An allgather into rows with spare room aborted

Found by a model testing programs: ranks sent their names' own lengths into rows of one width.

**Cause.** Any difference between a rank's own two sizes was reported as a truncation.

**Fix** (`native/fabric/mpi/collectives.c`). In an allgather a rank copies its block to its own row, and passes on the whole row. An alltoall or a gather goes by the size that
is sent, and spreads the blocks over the rooms. There the ranks must still all send one size, since no rank knows another's: anything else stays an error.

**Test.** `tests/other_mpis/test_habits.py`, `short_rows`.
