# A shared robust mutex stays locked if a process from before a move dies with it

What is left of [robust-mutex-hangs-after-move](robust-mutex-hangs-after-move.md), found by the model that fixed it.

**Cause.** The lock holds libc's old id of the thread, and the kernel frees only locks with its own.

**Fix.** A thread that exits its process now frees its own, as one that ends by itself does (`native/image/thread_end.c`). The test is in
`tests/image/test_scripts.py`.

**Open** if the process is killed, or if another thread ends it, or at `exec`. No code of ours runs in the holder then. Putting the real id in the lock
needs wrappers around every mutex and condition call of every program, which allocators make before the library has started. That was not built.

**Tried, and undone.** A restore gave libc each thread's real id. The killed child's mutex was then freed. But other locks that were held at the cut name their owner by
the old id: unlocking a recursive mutex gave `EPERM`, and a read-write lock stayed taken. Nothing lists those locks, and ordinary programs hold them.

**Test.** `tests/known_issues/test_programs.py`.
