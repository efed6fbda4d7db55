# Reading `exe` in a process's folder gives another file than its program

Open. Found by a model that tested the fix of [replaced-program-cannot-run-itself](replaced-program-cannot-run-itself.md).

**How it shows.** With `--software mine`, `cd /proc/$$; cat exe` gives 215,000 bytes where the shell has 125,640. So does `cat /proc/$$/exe`, another process's link by its whole path.
`/proc/self/exe` is right. With the site's software and no move, all three are right.

**Cause, from reading the code.** The kernel's link leads to the loader, or after a move to the restorer. An open is led to the program only if its path is exactly `/proc/self/exe` (`native/files/mapping.c`).

**Why it is open.** The fix is in C: find the whole path as `native/image/proc.c` does for `readlink`, and open what that link shows.

**Test.** `tests/known_issues/test_indirect_ways.py`.
