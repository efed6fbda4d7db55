# split-by-hardware-drops-hints

Found by a model running MPICH's test `comm_info_hint`. A communicator from `MPI_Comm_split_type` lacked the hints that the call was given.

**Cause.** Towline splits the library's result again, to leave each rank alone, and `MPI_Comm_split` passes no hints on.

**Fix.** `native/fabric/mpich/calls.c` sets them on the new communicator.

**Test.** `tests/fabric/test_start_and_end.py`.
