# A node's disk refuses a write only when the file is closed, and that is missed if the process calls `exec` or is killed with the file open

**Fixed.** `test_no_cut_counts_with_a_write_whose_error_nobody_has_asked_for` in `tests/files/test_small_disk.py` shows it.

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

**Fix.** The error is asked for before `exec` too. A killed process cannot ask, but Linux keeps an error of write-back for the next `fsync` of
that file, by any process. So on such a disk each cut, and the job's end, first syncs the files that this node has written since the last
(`pilot/files/replica/late_errors.py`). That also covers a cut that comes while the file is still open.

It costs an open and a sync for each written file at each cut, while the ranks run on. The test's disk is a mock that reports each error
once, and NFS was not at hand. The error is still lost if the kernel evicts the closed file's inode before that cut, or if a FUSE server
gives it only to the `close`. Holding a descriptor would prevent the first, but NFS renames a removed file that is open, which the audit
would take for the job's doing.
