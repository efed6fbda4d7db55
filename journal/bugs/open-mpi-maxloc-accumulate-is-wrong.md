# open-mpi-maxloc-accumulate-is-wrong

Found by MPICH's test `atomic_get`, and by a model testing the fixes to MPI. Under Open MPI, an accumulate of several `MPI_DOUBLE_INT` gave
wrong values and overwrote the heap.

**Cause.** For predefined types, `osc rdma` takes the size for the extent. Its path for derived types goes pair by pair and is right, but
for `MPI_SHORT_INT`, whose padding is inside.

**Fix.** `native/fabric/openmpi/transfers.c` passes the target's type as a derived one. For `MPI_SHORT_INT` it passes a copy of `MPI_2INT`
that chooses the short pair's functions. Types derived from it came [later](open-mpi-derived-short-int-is-refused.md). The copy's size
was first asked of the predefined type, which knows only its base class.

**Not taken.** One call for each pair: the offsets need not be multiples of the target's unit.

**Test.** `tests/other_mpis/test_transfers.py`, the part `pairs` of `programs/transfers.c`.
