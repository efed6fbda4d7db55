# Under MPICH an accumulate never reaches a rank that waits with no MPI call, though `mpiexec` on one node delivers it

**Open.** `tests/known_issues/cases/mpich-accumulate-waits-for-spinning-target/` shows it.

Kind: hang
Rank: 2
Area: MPI
Promise: unchanged.md, that Towline runs what runs under `mpiexec`. mpi.md admits this gap, and the standard allows it.
Trigger: A rank spins on a flag in a window from `MPI_Win_allocate`, and another adds 1 to it.
Expected: The flag becomes 1.
Got: It is still 0 after 10 s.
Cause: Under its own launcher MPICH shares such a window's memory within a node. Towline's ranks share none, so the target must apply the operation, which it does only in an MPI call.
Repeats: 2 of 2
Control: With `MPI_Win_sync` in the loop, the flag arrives.
Avoid: Call `MPI_Win_sync` in that loop, or pass `--env MPIR_CVAR_ASYNC_PROGRESS=1`.
Made by: no fix
Found by: a model trying what the journal admits

It is what is left of [put-never-reaches-spinning-target](put-never-reaches-spinning-target.md). It was once closed as no bug, which holds only between nodes.

**Why no thread applies it.** MPICH carries these out in its own handlers. Towline's thread may not call the library, which below `MPI_THREAD_MULTIPLE` takes no locks.
The test's program misses the accumulate under the launchers of MPICH too: that of 4.0 on one node, and that of 5.0 with each rank taken for a node.

**Tried.** MPICH's own progress thread, `MPIR_CVAR_ASYNC_PROGRESS=1`, turns the locks on and makes the test pass. But any thread that advances MPICH
advances all of it. A user's operation of an `MPI_Iallreduce` then ran on that thread while the single-threaded program was in its own code. An operation
that uses a common block would race with the program, which trades a hang for a wrong answer. So the setting is left to the user.

**Test.** `tests/fabric/programs/corners.c` checks the remedy, `MPI_Win_sync`.
