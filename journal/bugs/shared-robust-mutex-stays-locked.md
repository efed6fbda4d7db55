# A shared robust mutex stays locked if a process from before a move dies with it

What is left of [robust-mutex-hangs-after-move](robust-mutex-hangs-after-move.md), found by the model that fixed it.

**Open.** The lock holds libc's old id of the thread, and the kernel frees only locks with its own. `native/image/thread_end.c` covers only a thread
that ends by itself.

**Test.** `tests/known_issues/test_programs.py`.
