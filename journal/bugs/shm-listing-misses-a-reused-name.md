# A listing of `/dev/shm` left out another node's file if this node had once used the name

Found by a model that tried to break the fix of [rm-removes-shm-file-on-each-node](rm-removes-shm-file-on-each-node.md). A ticket that was handed back was never seen.

**Cause.** A name that a node had made or removed stayed hidden there for good, so that other nodes' files of that name would not show.

**Fix.** It hides only files that were made before that change, by the nodes' clocks, and none once another node has removed the file.

**Test.** `tests/files/test_refusals.py`, `test_a_listing_of_shared_memory_shows_a_name_that_another_node_has_made_since_this_one_used_it`.
