# Another process's `/proc/PID/exe` gives the file that has replaced its program

**Open.** `tests/known_issues/cases/other-processes-exe-is-its-replacement/` shows it.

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
Avoid: Give a rebuilt program a new name while the old one runs.
Made by: no fix
Found by: a model trying what the journal admits
