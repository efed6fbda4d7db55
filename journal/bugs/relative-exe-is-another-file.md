# Reading `exe` in a process's folder gave another file than its program

Fixed. Found by a model that tested the fix of [replaced-program-cannot-run-itself](replaced-program-cannot-run-itself.md).

**How it showed.** With `--software mine`, `cd /proc/$$; cat exe` gave 215,000 bytes where the shell has 125,640. So did `cat /proc/$$/exe`, another process's link by its whole path.

**Cause.** The kernel's link leads to the loader, or after a move to the restorer. A call was led to the program only if its path was exactly `/proc/self/exe`, and only for a program of the job's own.
So `stat`, a symbolic link to `exe`, and every site's program after a move were wrong too. And `readlink` took any name `exe` below `/proc` for the link, even `/proc/self/cwd/exe`.

**Fix.** Nothing goes by the path's spelling now. When the walk of a path ends on a name `exe` in `/proc`, the kernel is asked whose link that is (`O_PATH`), and the walk goes on at that process's
program as at any link (`native/files/mapping.c`, `native/image/proc.c`). A restored process leaves its program's name in the run directory, where others find it, also for its forked children.
If the kernel shows the loader or the restorer and nothing names the program, the call fails and says so. That needs another process that has overwritten its environment, or an orphan of a restored site's program.

**Found on the way.** A cut that fell while the current directory was `/proc/PID` was restored into the folder of that number on the new node, which is nobody's or a stranger's. Such a cut is now put off.

**Later.** Another process's link is [checked for a replaced program too](other-processes-exe-is-its-replacement.md).

**Test.** `tests/end_to_end/test_process_identity.py`.
