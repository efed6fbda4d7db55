# Half of each message of Intel MPI's bfloat16 type was lost

**Found by** a model testing the clients.

**How it showed.** Four of eight numbers arrived, and the job completed.

**Cause.** MPICH 5 knows a predefined type by its handle's last byte, and so takes Intel's `MPIX_C_BF16` (0x4c000247) for `MPI_LOGICAL1` (0x4c000147).

**Fix.** `native/fabric/mpich/bfloat16.c` lists each standard call that takes a type, and ends the job with the type's name and a remedy before the handle reaches MPICH.
What Towline's own collectives do without MPICH, such as a broadcast, still runs.

**Not chosen.** Changing MPICH's table would break `MPI_LOGICAL1`, which Intel's header has too. Translating the handle would show the program's own reductions a handle that
they do not know. Looking for the four bytes in the binary would refuse sound programs.

**Cost.** Calls that had no wrapper, such as `MPI_Isend`, pass through one more function under every MPICH. The types are compared only for programs of Intel MPI or of unknown origin.

**Test.** `tests/other_mpis/test_bfloat16.py`.
