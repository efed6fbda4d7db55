# A process waits to open a named pipe whose folder is then renamed, and the next checkpoint ends its wait with "No such file or directory"

**Open.** `tests/known_issues/cases/wait-for-renamed-pipe-ends-at-checkpoint/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 3
Promise: docs/files.md, "A named pipe in the working directory or `$TMPDIR` moves with the job, and so do the bytes in it and a process that waits in `open`"
Trigger: One machine and no fault. `cat staging/log` waits for a writer. The script renames `staging`, or the pipe itself. A checkpoint falls before the writer opens the new name.
Expected: The reader gets the line, as it does with no checkpoint.
Got: The reader ends with ENOENT. The writer then waits for ever, or here until its `timeout`, and the job completes without the line.
Cause: A cut interrupts the wait, and the call is then repeated with its old path, as journal/pipes-mappings-and-tcp.md describes. native/files/named_pipes.c:8 passes the path on, and keeps no hold of the pipe. The effect was seen, and the cause only read.
Repeats: 4 of 4
Control: The folder keeps its name.
Fix: Open the pipe with `O_PATH` first, and wait on `/proc/self/fd/N`. The same holds for a pipe that is removed, or replaced by another of its name.
Found by: a model testing files
