# All members had the same process ids beyond their first node

Found by a model testing programs. Nine of twelve members that took their seed from `getpid` gave one result. The fix of
[ranks-share-pid-and-temp-file](ranks-share-pid-and-temp-file.md) had brought it in.

**Cause.** A node's short ids began at a constant.

**Fix.** They begin at a random place in the first quarter of the node's share (`pilot/image/pids.py`).

**Test.** `tests/image/test_processes.py`, `test_jobs_begin_with_different_ids_and_their_nodes_share_none`.
