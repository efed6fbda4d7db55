# open-mpi-threads-bsend-crashes

Found by the model that fixed its relative, by running the part `threads` a hundred times longer. Under Open MPI with threads, `MPI_Bsend`
and `MPI_Ibsend` died of SIGSEGV at address 1, in five of six runs.

**Cause.** `pml cm` completes a buffered send's request after it has handed over the message, unless the completion has done so. Two threads
can both find it incomplete.

**Fix.** `native/fabric/openmpi/buffered.c` has the provider hold the message back until the library's call has returned.

**Not taken.**  Withholding all completions during such a call would keep the attached buffer full.

**Test.** `tests/other_mpis/test_transfers.py`, the part `threads` of `programs/transfers.c`. With `STEPS=300000` it crashed in 2 to 6 s.
