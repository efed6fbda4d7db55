# A script asks for one node, its ranks elect a winner by an abstract Unix socket, and both win

**Open.** `tests/known_issues/cases/abstract-socket-lock-has-two-winners/` shows it.

Kind: wrong answer
Rank: 2
Area: Files
Promise: docs/unchanged.md, "Results are the same under every placement and restart."
Trigger: `#SBATCH --nodes=1 --ntasks=2`, and two ranks that `bind` one abstract name. Towline places them on two real nodes.
Expected: One winner, as under Slurm, or a failure that names the socket, as for another rank's name in `/dev/shm`.
Got: "winners: 2", and the job completes.
Cause: native/files/path_calls.c:136 passes over names that begin with a zero byte, so each node's kernel decides alone. Only read.
Repeats: 3 of 3
Control: With both ranks on one real node there is one winner.
Known: journal/leads-daemons.md names it under "Not tried".
Fix: Give an abstract name one owner in the job, by the rule for `/dev/shm`. A port on the loopback address, a System V key and a POSIX message queue are names of the node too.
Found by: the tester of the journal's leads
