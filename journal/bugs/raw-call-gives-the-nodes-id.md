# An inline system call gives the node's process ids

What is left of [raw-call-lacks-the-process-id](raw-call-lacks-the-process-id.md), found by the model that fixed it.

**Until it was fixed.** An inline `getpid`, `gettid`, `fork` or `wait4(-1)` has no argument by which the filter could tell it from the library's own, which makes such
calls for nearly every file operation. So it returns the kernel's id, which is not the one that `getpid()` gives. Another inline call accepts it, and until
a move so does the library. A priority-inheriting futex that a program fills in itself needs that id too.

**Tried, and undone.** The library marked its own `getpid`, and the filter handed every other to the proxy, which only let it go on. libc makes that call too, and a signal
breaks a held call off. Under a timer of 0.5 ms, 31 of 1,000 inline calls failed, and 33 of 1,000 `raise` calls sent nothing, where none does today.

**Fix.** Such a binary is found by decoding it, and is refused or kept off the node. See [raw-calls.md](../raw-calls.md).

**Test.** `tests/image/test_raw_calls.py`.
