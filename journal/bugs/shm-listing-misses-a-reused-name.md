# A listing of `/dev/shm` left out another node's file if this node had once used the name

Found by a model that tried to break the fix of [rm-removes-shm-file-on-each-node](rm-removes-shm-file-on-each-node.md). A ticket that was handed back was never seen.

**Cause.** A name that a node had made or removed stayed hidden there for good, so that other nodes' files of that name would not show.

**Fix.** It hides only files that were made before that change, by the nodes' clocks, and none once another node has removed the file.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
