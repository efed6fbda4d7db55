# `node_path` is on a FUSE mount that reports a lost write only at `close`, a script ends the writer with `kill`, and the job completes with zeros in that file

**Open.** `tests/known_issues/cases/late-error-of-killed-writer-leaves-zeros/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/sick-nodes.md: a job "whose read or write of its own files fails, restarts and uses no retry". CHANGELOG.md lists "zeros in place of a killed process's last writes" as a fault of the release before.
Trigger: `node_path` is on a FUSE file system that sends writes later, and gives their error to the writing descriptor's next `close` or `fsync`. Its quota is used up for one write. The writer runs in the background, and the script ends it with `kill $!`, as one does a monitor. It needs root and bindfs.
Expected: The job restarts and completes with all three lines, as it does if the writer exits by itself.
Got: It is `completed`, and `series.out` has six zero bytes in place of its first line.
Cause: native/files/disk_faults.c:75 asks for the error only before `close`, `dup2`, `execve` and `exit`. At a death by a signal the kernel drops it. pilot/files/replica/late_errors.py:34 then syncs a new descriptor, of which FUSE keeps no error. Seen.
Repeats: 3 of 3
Control: The writer exits by itself. The job restarts with "Disk quota exceeded", and its file is right.
Fix: Ask for the error in the handler of a fatal signal, which leaves only SIGKILL. To cover that too, restart a job on FUSE in which a process died by a signal with a written file open, or have `doctor` refuse such a `node_path`. Until then, put the known issue back.
Found by: a model testing the known bugs
