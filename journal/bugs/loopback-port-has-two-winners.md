# Ranks elect one of themselves by binding a port on the loopback address, and one wins on each node

**Fixed.** A fixed port of the loopback address is judged as an abstract socket is, for as long as the process that bound it holds it. The job fails and names the port. `tests/known_issues/test_programs.py` has the test.

Kind: wrong answer
Rank: 3
Area: Processes
Promise: `docs/unchanged.md`, results do not depend on placement (B18)
Trigger: Two ranks on two nodes bind one TCP port on 127.0.0.1, and close it before a checkpoint could refuse it.
Expected: One wins, or the job fails and names the port.
Got: Both win, as under `mpiexec` on two hosts.
Cause: Only [abstract Unix sockets](abstract-socket-lock-has-two-winners.md) are compared between nodes.
Repeats: every time
Control: On one node, one wins.
Avoid: Lock a file.
Made by: no fix
Found by: a model that tried what the journal called left over

Libraries that listen on one such port on every node are refused by the same rule.
