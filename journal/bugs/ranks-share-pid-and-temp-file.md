# ranks-share-pid-and-temp-file

Found by a model testing the core's checkpoints. Ranks on two machines had one process id, and so one `$TMPDIR/work.$$`.

**Cause.** An id was the host's below a count of restores, which is the same on all nodes.

**Fix.** Each node of each incarnation gets one of 511 generations. The first node of a first launch keeps the host's ids, so a job on one node is as before. Each node's manifest lists the generations that its ranks may hold, and a restore hands out the next free ones in turn. That also ends the wrap after 255 restores, at which a new process could get a live one's id.

A `$TMPDIR` for each node would break the promise of one shared directory. An id has no more bits, so nodes share generations once there are more nodes than free ones: over 511 at the first launch, or over about 255 after a move. Ids within a rank stay distinct even then.

**Test.** `tests/image/test_scripts.py` and `test_processes.py`.

The limit on nodes is [many-nodes-share-process-ids](many-nodes-share-process-ids.md).
