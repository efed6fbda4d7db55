# Ranks on two nodes bind one abstract socket in turn, and the job fails although the first had closed it

Found by a model that tried to break the fixes, and made by 5166fb6d.

**Cause.** A node remembered each name for good.

**Fix.** A process now binds first, and reports the socket's inode before the call returns. A node that is asked for the name looks whether its kernel still has that inode bound. Of two that bind at once, at least one finds the other. A look at the kernel alone was not taken: a report before the call would leave a moment in which neither has the name.

**Test.** `test_one_abstract_socket_on_two_nodes_fails_the_job` in `tests/files/test_shared_memory.py`.

**Cost.** One round to all nodes for each `bind` to an abstract name, and no longer only for the first.
