# open-mpi-derived-short-int-is-refused

Found by a model reviewing the fix of [open-mpi-maxloc-accumulate-is-wrong](open-mpi-maxloc-accumulate-is-wrong.md). Under Open MPI, an accumulate
of a type derived from `MPI_SHORT_INT` ended the job, whatever its operation and target.

**Cause.** The library splits such a type at the padding inside each pair, and then combines no pair at all. That fix refused the call for it, also
with `MPI_REPLACE`, which needs no whole pair. With `MPI_MINLOC` the answer is wrong under `mpirun` too, in both versions.

**Fix.** `native/fabric/openmpi/transfers.c` asks the library where each pair begins, and passes a type with whole pairs at those places.

**Not taken.** Rebuilding the type from its constructors takes a case for each of eleven.

**Test.** `tests/other_mpis/test_transfers.py`, the part `pairs` of `programs/transfers.c`.
