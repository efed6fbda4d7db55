# Ranks on two nodes bind one abstract socket in turn, and the job fails although the first had closed it

**Open.** `tests/known_issues/cases/closed-abstract-socket-fails-job/` shows it.

Kind: failure
Rank: 2
Area: Files
Promise: B12, B18, P4
Trigger: Rank 0 binds an abstract Unix socket and closes it. After a barrier, rank 1 does the same on another node.
Expected: It completes, as on one node. The name was free both times.
Got: "ranks on two nodes bind the abstract socket @helper, so neither would find it taken".
Cause: `SharedMemory._bound` in `pilot/files/outside/shared_memory.py` never forgets a name, and a node answers from it without asking whether the socket still exists.
Repeats: 3 of 3
Control: Passes on one node.
Avoid: Put the rank in the socket's name.
Made by: 5166fb6d
Found by: a model that tried to break the fixes
