# open-mpi-flush-all-completes-nothing

Found by a model testing messages and MPI. Under Open MPI, `MPI_Win_flush_all` returned at once under `MPI_Win_lock`, before any get had its
data.

**Cause.** `osc rdma` walks a hash table of locks, but a window of up to 256 ranks keeps them in an array.

**Fix.** `native/fabric/openmpi/windows.c` lists the ranks that are locked, and both calls flush each.

**Not taken.** Polling until the provider has no unfinished access: another thread may still be in the callback that copies a get's bytes.

**Test.** `tests/other_mpis/test_transfers.py`, the part `accesses` of `programs/transfers.c`.
