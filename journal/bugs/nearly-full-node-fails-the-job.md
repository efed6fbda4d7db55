# One node's scratch disk is nearly full of somebody else's files, and a job is put back on that node until it fails, while sound nodes are idle

**Fixed.** `test_a_job_leaves_a_node_that_is_sick_only_while_it_runs_there` in `tests/coordinator/test_sick_nodes.py` shows it.

Kind: a sound job fails
Rank: 2
Area: Sick nodes
Promise: `docs/sick-nodes.md`: a job that fails on a full node "restarts, and uses no retry", and "a job that runs again prefers other nodes" (SN1, SN2); `docs/promises.md`: it fails only after three nodes (J10).
Trigger: Of three Slurm nodes with 300 MB of scratch each, one has 60 MB left. A job writes 100 MB.
Expected: The job restarts on another node, and completes.
Got: It is placed on n0 eight times in 40 s and fails, while n1 and n2 are idle, and `sites` names no sick node. A model that prints nothing as the disk fills is excused three times and fails at the fourth, also on one node, and with a second site idle.
Cause: `Proxy._evict` (`pilot/proxy/proxy.py`) finds the disk full, removes the job's files and checks again. `_try_disk` (`pilot/node/health.py`) passes with 1 MB free, so the node is well at once. And since it was sick at the verdict, `Blame.testify` and `machine/transitions.py` (`not event.sickness`) record no strike, so nothing steers the job away and the node never rests.
Repeats: 2 of 2, and 1 of 1 with a Fortran model on two sites
Control: Completes without the other user's file.
Made by: no fix, by reading
Found by: a model testing the operator's side

The leader now remembers the nodes that were sick as each job failed there. After the second time on one node, the job waits for another, as it does after two ordinary strikes. That costs up to `patience_s` beyond the queue's usual wait. A new leader counts afresh.

Counting a sickness as an ordinary strike was not chosen, since faults on three sick nodes would then fail the job. The first test passed without the fix: with a disk that stayed full for 2 or 3 s, the simulated job reached another node anyway.
