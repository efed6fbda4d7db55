# `timeout` still killed a program whose handler is for one signal only

Found by a model that tried to break the fix of [timeout-signals-the-program-twice](timeout-signals-the-program-twice.md), with `signal()` under `-std=c99`.

**Cause.** The kernel had the program's `SA_RESETHAND` and `SA_NODEFER`, so it delivered the twin before the library could merge it.

**Fix.** For a stand-in the library applies both flags itself, after the merge (`native/image/signals.c`).

**Test.** `tests/image/test_processes.py`, `test_a_signal_that_is_pending_twice_comes_once`.
