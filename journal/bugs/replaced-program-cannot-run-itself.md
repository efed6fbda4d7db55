# Running `/proc/self/exe` after the file was replaced ran the new program

A lead from a model that read the fixes. It repeated in the lab, before a move and after one, with no word.

**Cause.** The kernel's link leads to the loader or the restorer, so the library follows it by the program's name.

**Fix.** `exec` compares that file's table of segments and its build id with those in memory, and fails with the cause if they differ
(`native/image/identity.c`). An inode would not do, since it changes at each move. The test is in `tests/image/test_scripts.py`.

**Until it was fixed.** The old program still cannot be run or read. Two builds with no build id and segments of equal sizes pass for one.

| Option, by reasoning | Why not |
|---|---|
| `/proc/self/map_files` | It needs a privilege. |
| A descriptor of the program in every process | Children close all descriptors before `exec`, and the proxy finds a program's libraries by its name. |
| The same check when the link is opened | Crash handlers open it for a backtrace, on a small stack, and the check needs room for a second path. |

**Fix.** A process notes the number, size and time that `stat` shows for its program at its start. Those are the job's own, and last through a move. Running or opening the link
compares them, and fails with the cause if they differ (`native/files/entry.c`). The comparison of segments and build ids is gone, since it was a guess: two builds with no build id that differ only in
data passed for one. The price is one `stat` at each start, and that a program whose file was replaced by an equal copy now gets the error too.

**Test.** `tests/image/test_scripts.py`.
