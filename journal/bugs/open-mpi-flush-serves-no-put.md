# open-mpi-flush-serves-no-put

Found by a model testing messages and MPI. Under Open MPI, a rank that watched its own window in a loop of flushes never served another's
put.

**Cause.** A flush polls only while the rank has accesses of its own under way.

**Fix.** Each flush, lock and unlock polls once first (`native/fabric/openmpi/windows.c`).

**Test.** `tests/other_mpis/test_transfers.py`, the part `watches` of `programs/transfers.c`.
