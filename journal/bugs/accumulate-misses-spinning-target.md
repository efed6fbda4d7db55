# Under MPICH an accumulate never reaches a rank that waits with no MPI call, though `mpiexec` on one node delivers it

**Open.** `tests/known_issues/cases/accumulate-misses-spinning-target/` shows it.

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
