# open-mpi-compare-and-swap-crashes

Found by a model running the known bugs. Under Open MPI 4.1, `MPI_Compare_and_swap` on a window of one process died of SIGSEGV.

**Cause.** `osc rdma` sends every 8-byte swap to the network, with a key that such a window does not have.

**Fix.** `native/fabric/openmpi/transfers.c` swaps in memory, after an empty fetch has checked the epoch and the range.

**Test.** `tests/other_mpis/test_transfers.py`, the part `swaps` of `programs/transfers.c`.
