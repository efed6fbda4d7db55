# main-thread-exit-fails-the-job

Found by a model testing the core's checkpoints. A program whose main thread had left with `pthread_exit` could never be cut.

**Cause.** That thread stays as a zombie, which cannot be parked, and `/proc` then shows neither memory nor descriptors.

**Fix.** After its last destructor the thread only seems to end. It can be joined and takes no signal, and it ends the process once the others have gone (`native/image/thread_end.c`).

Waiting in a wrapper of `pthread_exit` would put off its cleanup handlers, and miss a cancellation.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
