# A node's disk refuses a write only when the file is closed, and that is missed if the process calls `exec` or is killed with the file open

**Open.** `tests/known_issues/test_file_calls.py` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/sick-nodes.md`, a job whose write to its own files fails restarts and uses no retry (SN2)
Trigger: `node_path` is on a file system such as NFS, whose quota is used up. A process writes, and calls `exec` with a descriptor that closes then.
Expected: The job restarts.
Got: The proxy is told nothing. [As before the fix](quota-at-close-fails-sound-job.md), the job may then fail with a false cause, or complete with zero bytes in place of its text.
Cause: `native/files/disk_faults.c` asks for the error before `close`, `dup2` and an exit, but not before `exec`.
Repeats: every time
Control: With `_exit` in the place of `exec`, the incarnation is stopped.
Avoid: Put `node_path` on a local disk.
Made by: no fix
Found by: a model that tried what the journal called left over

It was shown at unit level only, with a filter that fails `close`. 
**Narrowed.** The error is now asked for before `exec` too. It is still missed if the process is killed, since the kernel then drops it.
