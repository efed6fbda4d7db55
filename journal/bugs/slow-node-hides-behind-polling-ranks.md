# Ranks wait for their halos with MPI_Testall and a short nap, and a node that becomes three times slower is not found

**Open.** `tests/known_issues/cases/slow-node-hides-behind-polling-ranks/` shows it.

Kind: broken promise
Rank: 3
Area: Stuck
Promise: docs/sick-nodes.md, "A node is slow if its ranks compute at least 1.5 times as long as expected for 80 s, and hold up a job whose other nodes are as fast as before", and its jobs "Move once other nodes are free"
Trigger: Two ranks on two nodes call MPI_Testall with `usleep(100)` in between. After 25 s one node gets the lab's `node_slow` with a factor of 0.3.
Expected: The node is named as slow after about 40 s, which is four of this lab's measurements, and the job moves.
Got: Nothing is said within 90 s, and the job stays on the slow node.
Cause: native/fabric/transport/waiting.c:41 counts every gap of over 20 µs between two polls as computing, also if the thread slept. So the waiting node's cost rises as much as the slow one's, and src/towline/coordinator/state/slow_nodes.py:100-105 finds no laggard. Read.
Repeats: 2 of 2
Control: With MPI_Waitall the node is found.
Known: no
Fix: Count a gap between two empty polls as waiting if the thread used next to no processor time in it, or name the limit on the page. By reading, the same count makes a deadlock of such ranks pass for work, and understates their waiting in the job's profile.
Found by: the tester of what runs inside the ranks
