# checkpoint-ends-undecoded-wait

Found by a model running the known bugs. A cut ended a sleep with `EINTR` if its system call's number could not be told from the code.

**Cause.** The interrupted registers lack the number.

**Fix.** Whoever sends the park signal first reads the thread's `syscall` file in `/proc`, and sends the number and address along.

A test then failed once on a loaded machine, and 300 cuts in a row ended the wait in 2 of 6 runs: a thread that had just been released was not back in its call
when the next cut looked. Such a call now goes on in Towline's own code, which keeps its number (`native/image/continuation.c`). The test is in `tests/image/test_parking.py`.

**Open** for a call that first begins between the look and the signal, or that moves bytes and is cut twice in that way. The kernel has overwritten the number by then.
Taking that of the last call at the same address could repeat a read as a write. The test is in `tests/known_issues/test_nodes.py`.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
