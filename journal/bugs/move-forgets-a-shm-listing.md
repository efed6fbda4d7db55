# After a move, `rm` did not find a file in `/dev/shm` that a listing had shown

Found by a model that tried to break the fix of [rm-removes-shm-file-on-each-node](rm-removes-shm-file-on-each-node.md). The job completed without that task.

**Cause.** The stand-ins for other nodes' files were in no checkpoint.

**Fix.** A node's part names them, and they are made again wherever its ranks go.

**Rejected.** Letting every `rm` that finds nothing ask the other nodes: a late node's `rm F; cp input F` would take the file that an early one uses.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
