# A node's disk reports a used-up quota only at `close`, as NFS does, and the job fails for raw calls that it has not made

**Fixed.** `test_a_write_that_the_disk_refuses_only_at_close_stops_the_incarnation` in `tests/files/test_small_disk.py` shows it.

Kind: a sound job fails
Rank: 2
Area: Sick nodes
Promise: `docs/sick-nodes.md`: a job "whose write to its own files fails, restarts and uses no retry" (SN2)
Trigger: For 2 s a FUSE mount at `node_path` accepts writes to one file, drops them, and gives EDQUOT at `close`. The job runs `echo 5050 >total.out` then.
Expected: The job restarts, and completes.
Got: It fails with "total.out was truncated without going through the C library", and "its newest work could not be saved". If the mount keeps the file's size, as when a later write has got through, the job silently completes with zero bytes in place of its text.
Cause: Only errors of calls that hold a lock reach the proxy (`run` in `native/files/call.c`), and not those of `close` or `fsync`. `Replica.verify` then takes the shorter file for the job's own doing. [The earlier fix](quota-on-node-spoils-output-in-silence.md) names this as not tried.
Repeats: 3 of 3, and 1 of 1 for the zero bytes
Control: Completes without the fault.
Made by: no fix. 80930b81 missed this shape.
Found by: a model testing recent fixes

Reporting the result of `close` would not have been enough. A shell ends a redirection with `dup2`, and many programs just exit, and the kernel drops the error in both. So where `node_path` is not on ext4, XFS, Btrfs or tmpfs, a process closes a copy of each writable descriptor of the job's files before `close`, `dup2`, `dup3`, `close_range` and its exit, and tells the proxy of an error (`native/files/disk_faults.c`). The write cannot be tried again, so the job restarts, or fails with its advice on a full disk. `fsync` never reaches the disk, and so takes no error away.

On such a disk it costs one to four more system calls for each close, and a listing of descriptors at each exit. It was tried with FUSE, and not with NFS. [A later fix](refused-write-is-missed-at-exec.md) covers `exec`, a kill, and a cut between the write and the close.

**For users.** With `node_path` on a network file system, a used-up quota could leave zeros in a job's file.
