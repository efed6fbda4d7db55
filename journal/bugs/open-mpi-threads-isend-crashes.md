# open-mpi-threads-isend-crashes

Found by a model following earlier testers' leads. Under Open MPI 4.1 with threads, `MPI_Isend` died of SIGSEGV once in some millions of
calls.

**Cause.** As in [open-mpi-persistent-send-grows](open-mpi-persistent-send-grows.md): the thread that completes a request and the one that
frees it may both return it to the free list. Receives, and the library's own requests, have the same gap.

**Fix.** `native/fabric/openmpi/threads.c` replaces each request's function for freeing, as its list makes it. The request is then freed at
the next read of the message queue, where none is being completed.

**Not taken.** A lock around `MPI_Test` and its relatives misses the requests inside `MPI_Sendrecv` and the collectives.

**Test.** `tests/other_mpis/test_transfers.py`, the part `threads` of `programs/transfers.c`. It is a race, so that part catches only its
relative for sure.
