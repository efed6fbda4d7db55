# Removing a folder with another node's socket in it failed the job

Found by a model testing checkpoints.

**Cause.** Sockets are not in the model, so the other node saw an empty folder. The node with the socket repeated the `rmdir`, and failed.

**Fix.** A socket that is in the way of another node's removal, creation, link or rename is unlinked (`past_sockets` in `disk.py`).

**Test.** `tests/files/test_sharing.py`, `test_a_socket_is_never_in_the_way_of_another_nodes_change`.
