# open-mpi-bsend-buffer-never-freed

Found by a model testing messages and MPI. A loop of `MPI_Bsend` and a collective ran out of buffer.

**Cause.** A rank that is last in each of Towline's collectives never let the library poll, and Open MPI frees a message's room only then.

**Fix.** Buffered sends poll first. A collective also gives the library a turn at its end if a completion is waiting, and every 64 calls in any case.

**Test.** `tests/other_mpis/test_habits.py`, `buffered`.
