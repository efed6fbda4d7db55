# checkpoint-ends-undecoded-wait

Found by a model running the known bugs. A cut ended a sleep with `EINTR` if its system call's number could not be told from the code.

**Cause.** The interrupted registers lack the number.

**Fix.** Whoever sends the park signal first reads the thread's `syscall` file in `/proc`, and sends the number and address along.

Such a call that begins in the microseconds between the look and the signal can still be ended.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
