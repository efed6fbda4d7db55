# dynamic-window-is-not-checked

**No bug,** since `mpiexec` does the same. It is [a stated limit](../../docs/mpi.md#one-sided-calls).
Found by the model that fixed [strided-put-writes-outside-window](strided-put-writes-outside-window.md). A faulty program's access outside
the memory that its target has attached overwrites other memory, and the job completes. Under MPICH any address passes, and under Open MPI any in
a page of an attached region. Their own launchers check no more.

**Cause.** Only the target knows what it has attached, and the library's handlers there check nothing.

**Tried, and undone.** Before each access the origin sent a frame with its first and last address, in the same stream. The target looked both up among
its attached regions, so nothing waited for a round trip. In 16 lines this ended the test's job with the cause, and every access of
`tests/other_mpis/programs/transfers.c` still passed. But it also ended a correct Fortran program, which reads `b[2]%p(5)` through a pointer component
of a coarray. OpenCoarrays 2.10 reaches such memory through a dynamic window to which it never attaches it. That program is right under MPICH's launcher
and under Towline today. Its accesses look just like a faulty program's, so no check can keep the one and stop the other.

**Test.** None. It could only assert that a faulty program corrupts its own memory.
