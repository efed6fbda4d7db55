# A file in `/dev/shm` could be removed once on each node

Found by a model that tried to break the fix of [shm-glob-fails-the-job](shm-glob-fails-the-job.md). Ranks that claimed tasks by `unlink` did 16 of 8.

**Cause.** That fix let any process remove the stand-in for another node's file, while the maker's node could still remove the real one.

**Fix.** Such an `unlink` asks the proxy, which lets only `rm` go on. For any other program it is a look by name: it finds nothing, and the job fails if the other node
still has the file and the rank does not make its own. For `rm` see [rm-removes-shm-file-on-each-node](rm-removes-shm-file-on-each-node.md).

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
