# open-mpi-dynamic-window-hangs

Found by a model testing messages and MPI. Under Open MPI 4.1, the first access to a dynamic window never returned.

**Cause.** `osc rdma` takes the target's lock on its list of regions, and then waits for a shared lock on the same word.

**Fix.** `native/fabric/openmpi/accesses.c` hides a thread's newest exclusive lock from that thread's own request to share it.

**Not taken.** `osc pt2pt` refuses `MPI_THREAD_MULTIPLE`, which mpi4py asks for.

**Test.** `tests/other_mpis/test_transfers.py`, the part `accesses` of `programs/transfers.c`.
