# Ranks elected a winner by an abstract Unix socket, and both won

Found by the tester of the journal's leads, with a script that asked for one node and got two.

**Cause.** Abstract names were passed over, so each node's kernel decided alone.

**Fix.** When a node binds such a name, it asks the others, as for a name in `/dev/shm`. If one still has it bound, the job fails and names the socket. Giving the second rank `EADDRINUSE` was ruled out, since it could not connect to the winner. A port on the loopback address is still each node's own.

**Test.** `test_one_abstract_socket_on_two_nodes_fails_the_job` in `tests/files/test_shared_memory.py`.

**Cost.** One round to all nodes for each such call. A program that means to elect one rank on each node in this way is refused too.

**For users.** A job whose ranks bind one abstract socket on two nodes now fails, where `1d6c495b` let both succeed.
