# open-mpi-short-broadcast-aborts

Found by a model testing messages and MPI. A root that sent less than the others had room for ended the job, which Open MPI and Intel MPI allow.

**Cause.** Towline applied MPICH's rule to all.

**Fix.** Dropping the error was not enough. A rank passed on the rest of its own buffer, and ranks whose counts differed much made different plans and hung. A rank now passes on only what came. From level 2, a blocking broadcast of such a program begins with a plan that no length changes. If it is large, that carries nothing, and the length and the bytes follow. `MPI_Ibcast` came [later](open-mpi-short-large-ibcast-hangs.md).

**Test.** `tests/other_mpis/test_habits.py`, `short_broadcasts`.
