# mpich-accumulate-waits-for-spinning-target

**Open.** What is left of [put-never-reaches-spinning-target](put-never-reaches-spinning-target.md). Under MPICH, an accumulate, a lock or an access
with holes at the target waits until the target calls MPI, so a rank that waits for one with plain reads hangs. `MPI_Win_sync` in its loop avoids it.

**Cause.** MPICH carries these out in its own handlers. Towline's thread may not call the library, which below `MPI_THREAD_MULTIPLE` takes no locks.
