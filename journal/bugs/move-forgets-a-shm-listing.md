# After a move, `rm` did not find a file in `/dev/shm` that a listing had shown

Found by a model that tried to break the fix of [rm-removes-shm-file-on-each-node](rm-removes-shm-file-on-each-node.md). The job completed without that task.

**Cause.** The stand-ins for other nodes' files were in no checkpoint.

**Fix.** A node's part names them, and they are made again wherever its ranks go.

**Rejected.** Letting every `rm` that finds nothing ask the other nodes: a late node's `rm F; cp input F` would take the file that an early one uses.

**Test.** `tests/files/test_refusals.py`, `test_a_name_that_a_listing_of_shared_memory_has_shown_can_be_removed_after_a_move`.
