# A listing of `/dev/shm` missed another node's files

Found by the model that fixed [shm-file-is-absent-on-other-node](shm-file-is-absent-on-other-node.md). A `glob` found nothing, and the rank took its default.

**Cause.** Only a look by name asked the other nodes.

**Fix.** A listing asks them too, and shows their ranks' files as one node would. Processes there may then `stat` them, so `ls -l` and `find` work. Opening
one fails the job, as on one node. The names and sizes come from empty files in the run directory (`pilot/files/outside/shared_memory.py`). Jobs of earlier
releases are as they were.

**Cost.** A round trip for each such listing. A job that takes every name in the listing for its own, and was right only because each rank had a node to
itself, now fails as it does with two ranks on a node.

**Options that lost.** Failing at the listing would fail ranks that rightly glob for their own. Stand-ins in `/dev/shm` itself would take the name from a rank
that stages its own copy.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
