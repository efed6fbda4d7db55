# mpich-accumulate-waits-for-spinning-target

**No bug,** since `mpiexec` does the same. It is [a stated limit](../../docs/mpi.md#one-sided-calls).
What is left of [put-never-reaches-spinning-target](put-never-reaches-spinning-target.md). Under MPICH, an accumulate, a lock or an access
with holes at the target waits until the target calls MPI, so a rank that waits for one with plain reads hangs. `MPI_Win_sync` in its loop avoids it.

**Cause.** MPICH carries these out in its own handlers. Towline's thread may not call the library, which below `MPI_THREAD_MULTIPLE` takes no locks.
The test's program misses the accumulate under the launchers of MPICH too: that of 4.0 on one node, and that of 5.0 with each rank taken for a node.

**Tried.** MPICH's own progress thread, `MPIR_CVAR_ASYNC_PROGRESS=1`, turns the locks on and makes the test pass. But any thread that advances MPICH
advances all of it. A user's operation of an `MPI_Iallreduce` then ran on that thread while the single-threaded program was in its own code. An operation
that uses a common block would race with the program, which trades a hang for a wrong answer. So the setting is left to the user.

**Test.** `tests/fabric/programs/corners.c` checks the remedy, `MPI_Win_sync`. The test of the hang is gone, since it could only wait for a time.
