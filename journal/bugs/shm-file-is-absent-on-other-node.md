# A file in `/dev/shm` was absent for a rank on another node

Found by a model that ran the known bugs. The rank took its default, and the job completed.

**Cause.** Only a rank's own node knew of the names that it had made there.

**Fix.** A look that finds nothing directly in `/dev/shm` asks the other nodes (`pilot/files/outside/shared_memory.py`). If a rank there has made
the file, the job fails as it does on one node, unless the asker makes its own within a minute. No cut is taken until that is settled.

Failing at the look itself was rejected: `cp` and `rm` look first, and one rank on each node may rightly stage its own copy. Telling all
nodes of each new name would cost a round trip for every here-document of `ksh`. A listing of `/dev/shm` still shows only the node's names.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
