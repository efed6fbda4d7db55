# open-mpi-persistent-send-grows

Found by a model following earlier testers' leads. Under Open MPI 4.1 with threads, a persistent send suddenly sent eight times its data.

**Cause.** `pml cm` shows a request as complete before it has finished with it. A start in that gap makes a new request, and takes the bytes
for the count. Version 5 has the same code.

**Fix.** `native/fabric/openmpi/threads.c` has a start wait for the next read of the message queue, if another thread's last read gave
completions. The library reads under a lock, and finishes requests between reads.

**Not taken.** Starting each as a new send mends only sends, and needs requests of our own.

**Test.** `tests/other_mpis/test_transfers.py`, the part `threads` of `programs/transfers.c`.
