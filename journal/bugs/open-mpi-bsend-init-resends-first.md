# open-mpi-bsend-init-resends-first

Found by a model testing messages and MPI. Under Open MPI 4.1, each start of a persistent buffered send sent the first start's data.

**Cause.** `pml cm` points the request at its packed copy, and packs from there the next time. Both versions also take the bytes for the
count when a start comes before the last message has left.

**Fix.** `native/fabric/openmpi/buffered.c` gives the program a request to `MPI_PROC_NULL`, and makes an `MPI_Bsend` at each start, under
both versions.

**Not taken.** Keeping the real request and never starting it: `MPI_Waitany` would skip it as inactive.

**Test.** `tests/other_mpis/test_transfers.py`, the part `messages` of `programs/transfers.c`.
