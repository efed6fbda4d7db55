# Reads of a job's file give EIO on its node for a moment, and the job completes with a wrong sum, or fails and is blamed

**Fixed.** `test_a_read_that_the_disk_refuses_stops_the_incarnation_unless_the_file_is_a_sites` in `tests/files/test_small_disk.py` shows it.

Kind: wrong answer
Rank: 2
Area: Sick nodes
Promise: `docs/unchanged.md`, "Results are the same under every placement and restart" (B18); `docs/sick-nodes.md`: a job that fails on a failing disk restarts and uses no retry (SN2)
Trigger: For 2 s, reads of the node's copy of an input give EIO while new files work, as with one failing data server (a FUSE mount). Meanwhile `bash -e` runs `while read n; do ...; done <rain.dat`.
Expected: The job restarts, as it does if a write gives EIO, and sums to 5050. The stores hold the file whole.
Got: It is `completed` with a sum of 0, and nothing in its output names an error. With `cat rain.dat` instead, it fails for good with "rank 0 exited with status 1", since the node's own check passes.
Cause: `run` in `native/files/call.c` reports an error of a sick disk only if the call holds a lock (`call->held[0]`), and `on_read` in `data.c` takes none. It is the reading side of [quota-on-node-spoils-output-in-silence](quota-on-node-spoils-output-in-silence.md).
Repeats: 3 of 3
Control: The sum is right without the fault.
Made by: no fix. Release 1d6c495b does the same, and 80930b81 missed this shape.
Found by: a model testing recent fixes

A call that only reads now tells the proxy of `EIO` and `ESTALE`, if its descriptor or path lies in the job's directory on the node (`native/files/disk_faults.c`). That covers `read`, `open`, `stat`, `access`, `readlink` and listings, since `[ -e FILE ]` and a pattern hide an error just as `read` does. The place is judged by its name, because the disk may not answer. A call that is made where a cut can park it is made a second time where none can, or a checkpoint could hold the error and report it after every restore.

**Wrong first.** With only that, the job restarted three times within the 2 s, and failed with the cause: the node's own check passed, so nothing held it back. A node whose disk has given a job an error, on a read or a write, now counts as sick for a quarter to a half of `lease_s` (`Health.note_refusal`, tested in `tests/pilot/test_health.py`).

A sound call costs nothing more. A page of a mapped file that cannot be read still ends its process with `SIGBUS`, which is loud but is blamed on the program.

**For users.** A script or program that takes a failed read for the end of its file could complete with a wrong result, if an I/O error struck `node_path` for a while.
