# cancel-does-not-end-waitpid

Found by a model following earlier testers' leads. `pthread_cancel` did not end a thread in `waitpid`.

**Cause.** The wrapper slept in a raw `waitid`.

**Fix.** It tests for cancellation first, and may be cancelled during the sleep, which takes nothing away.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
