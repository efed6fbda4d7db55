# Another process's `/proc/PID/exe` gives the file that has replaced its program

**Fixed.**

Kind: wrong answer
Rank: 3
Area: Files
Promise: unchanged.md, "What it cannot run rightly it refuses".
Trigger: A script starts `./model &`, moves another program to that name, and reads `/proc/$!/exe`.
Expected: The running program's bytes, or an error.
Got: The new file's bytes.
Cause: `read_executable` in `native/image/proc.c` [follows another process's link by name](relative-exe-is-another-file.md).
Repeats: 2 of 2
Control: With no replacement, the bytes are right.
Made by: no fix
Found by: a model trying what the journal admits

**Fix.** When the walk of a path has followed a process's `exe` to a place where the job can change names, the file there must be one that the process has mapped (`native/files/replaced_program.c`).
If not, the call fails with `ESTALE` and says why. That covers `stat` and symbolic links to `exe` too. It also replaces the check of a process's own link, and so saves a `stat` at each start.

| Option that lost | Why |
|---|---|
| Read the other process's note of its program from its memory | Yama forbids that. |
| Keep the note in its environment, or in the run directory | Programs overwrite their environment, and a file costs time at every start. |

**Wrong first.** The reason was written with a raw call. With stderr led to one of the job's files, that failed the job as an unseen change. The check of a process's own link had the same fault.

**Cost.** Such a call reads `/proc/PID/maps` twice. A process that the loader is still starting is followed by name.

**Test.** `test_another_process_never_gets_the_file_that_has_replaced_a_program` in `tests/image/test_scripts.py`.
