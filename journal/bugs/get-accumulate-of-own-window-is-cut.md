# get-accumulate-of-own-window-is-cut

Found by a model testing the fixes to MPI. Under MPICH, `MPI_Get_accumulate` of a rank's own window returned only the first 16 KB of
`MPI_DOUBLE_INT`, or aborted for long double complex numbers.

**Cause.** The answer to the rank itself comes in pieces of plain bytes, and MPICH gives up when one ends inside an element of the result's
type.

**Fix.** `native/fabric/mpich/windows.c` fetches a long answer to itself as plain bytes, waits for it, and unpacks it.

**Test.** `tests/other_mpis/test_transfers.py`, the part `pairs` of `programs/transfers.c`. The part `accesses` now also targets the rank
itself.
