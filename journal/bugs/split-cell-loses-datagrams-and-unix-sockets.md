# A split cell loses datagrams, and cannot reach its Unix sockets

**Fixed.** A model testing cells found it. The ranks of a node sent numbers to its first rank. With UDP the job completed with a sum of 3 in place of 10, and with a Unix socket the other node's ranks were refused.

Neither call was on the list of signs for whole cells. A `connect`, `sendto` or `sendmsg` that misses a Unix socket now [asks the cell's other nodes](../signs-from-misses.md). A datagram shows no miss,
so a UDP socket is a sign when it is bound to a given port, or is asked for its port while it is not connected. Taking every `bind` for one would fail clients that bind port 0, in a job whose cells fit no nodes.

Two things remain, and the manual names them. The file of a Unix socket does not show on other nodes, so a rank that waits for it never connects. And a UDP socket of a one-task step is no sign.

Tests: `tests/fabric/test_cell_signs.py`, and `tests/end_to_end/test_cells.py`, `test_a_miss_of_an_abstract_socket_or_of_a_one_task_steps_listener_is_a_sign`.
