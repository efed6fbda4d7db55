# A chain with only `--nodes` runs through the upgrade from deaa6be6, and its running leg is failed at its last line because the next leg's nodes have become too large for the sites

**Open.** `tests/known_issues/cases/upgrade-fails-running-chain-of-whole-nodes/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 2
Promise: docs/operations.md: "a job keeps the behaviour, or protocol level, of the release that first launched it". src/towline/protocol/levels.py: "That also keeps a running job from meeting a new refusal half way through."
Trigger: Under deaa6be6 a script with `--nodes=2` and `srun -n 2` submits itself again. It has two slots, on a site with one node of two. Its leg is running at the upgrade. The same holds for any script that names more nodes than the sites have, and uses few cores of each.
Expected: The leg completes, and the chain goes on at the size that it has had.
Got: The leg does all of its work, and is failed with "2 whole nodes of 2 cores are more than the sites' 2 slots". The chain ends. The remedy is `-n` or new directives, and neither can be given to a stored job. Where the sites are large enough, the next leg silently holds whole nodes, so a chain of 2 slots went on with 8.
Cause: batch/next_jobs.py:178 gives the next leg the deployment's whole nodes, also if its caller's `node_size` is "open". Seen.
Repeats: 3 of 3
Control: The daemons are restarted without an upgrade, and both legs complete.
Fix: If the caller is "open" and whole nodes do not fit, give the next leg the caller's size and say so in its history. Mind B17: a leg that counts a node's cores must not then run one rank in silence.
Found by: a model testing the operator's tools
