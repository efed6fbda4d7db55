# An inline system call gives the node's process ids

What is left of [raw-call-lacks-the-process-id](raw-call-lacks-the-process-id.md), found by the model that fixed it.

**Open.** An inline `getpid`, `gettid`, `fork` or `wait4(-1)` has no argument by which the filter could tell it from the library's own, which makes such
calls for nearly every file operation. So it returns the kernel's id, which is not the one that `getpid()` gives. Another inline call accepts it, and until
a move so does the library. A priority-inheriting futex that a program fills in itself needs that id too. Nothing was built for these calls.

**Test.** `tests/known_issues/test_programs.py`.
