# Writes to a node's scratch space fail for some seconds with a quota or I/O error, and a Fortran job completes with empty files, though Towline has named that node as sick

**Fixed.** `test_a_write_that_the_disk_refuses_stops_the_incarnation_though_there_is_room` in `tests/files/test_small_disk.py` shows it.

Kind: wrong answer
Rank: 2
Area: Sick nodes
Promise: `docs/unchanged.md`, "Results are the same under every placement and restart" (B18, B11); `docs/sick-nodes.md`: a job that fails on a full or failing disk restarts (SN2). That page also says that other jobs there "run on", and the program would lose these writes without Towline too. But the disk is Towline's choice, and the same model is restarted rightly if that disk is full.
Trigger: The account's quota on `node_path` is used up for about 9 s (a FUSE mount gives EDQUOT), while a gfortran model writes a small file each second. gfortran's `close` reports no error of its last write.
Expected: The job restarts from a checkpoint before the first failed write, or fails.
Got: `sites` says "node is sick: Disk quota exceeded", and checkpoints go on counting meanwhile, so the sound ones are dropped. The job is `completed` with 8 or 9 of its 20 files empty, and `history` says nothing. EIO (`ERRNO=5`) does the same, and so does ENOSPC while `statvfs` shows room (`ERRNO=28`), as with one full data server.
Cause: `run` in `native/files/call.c` tells the proxy only of ENOSPC, and `pilot/files/requests/room.py` fails the job only if the whole disk is full. The node's ailment is weighed only if a process ends badly.
Repeats: 2 of 2, and once with each other error
Control: All 20 files are whole without the fault.
Made by: no fix. Release 1d6c495b does the same.
Found by: a model testing the operator's side

A call that changes one of the job's files now tells the proxy of `EDQUOT`, `EIO`, `EROFS` and `ESTALE`, as it did of `ENOSPC`. The node then helps with no cut and no exit, so the job restarts from a checkpoint before that write. The process cannot be cut between the write and the report. A full disk still fails the job with its advice, and `fallocate` just gets its error.

Restarting every job of a node whose own check fails was not chosen: it misses a fault between two checks, and stops jobs that wrote nothing. A first form also reported the `EIO` that the proxy itself gives for a call that it refuses, which by reading would have turned such a failure into restarts.

It costs a restart for a program that would have handled the error. An error that a network file system reports only at `close` or `fsync` is not seen here, and that was not tried.

**For users.** A program that does not check its writes could complete with empty or short files, if a quota or an I/O error struck `node_path` for a while.
