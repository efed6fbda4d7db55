# robust-mutex-hangs-after-move

Found by a model running the known bugs. A restored thread's death left its robust mutex locked, and `pthread_getattr_np` on it failed.

**Cause.** libc keeps the thread's old id, which the kernel does not know.

**Fix.** Such a thread frees its robust mutexes itself as it ends. `pthread_getattr_np` is shown a copy of the thread's description with the real id, from glibc 2.34.

Giving libc the new id would break every recursive mutex that is held at the cut. A robust mutex that processes share is still not freed if a restored process ends as a whole while holding it.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
