# All nodes of a cloud partition are powered down, and `init` writes 64 slots for nodes of 8 cores, with no word that it could not read them.

**Open.** `tests/known_issues/cases/powered-down-partition-has-no-limits/` shows it.

Kind: broken promise
Rank: 3
Area: Sites
Promise: docs/sites.md: "On a login node, `towline init` reads all these from the default partition."
Trigger: An idle partition of `State=CLOUD` nodes, which Slurm 22.05 hides from `sinfo` unless the centre has set `PrivateData=cloud`.
Expected: The partition's own sizes, or a message that they cannot be read and why.
Got: The template's 64 slots and 16 nodes, with only the advice to edit the limits. `doctor` was seen once to say "cannot read the limits of the partition cloud" and "check `partition`", which is right as it is. `add-site` refuses for the same cause (read).
Cause: site/providers/slurm_limits.py:45 needs a line from `sinfo`, and deploy/description.py falls back to the template in silence. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.
Repeats: 2 of 2
Control: With `PrivateData=cloud`, it writes 8 slots.
Known: no
Fix: Fall back to the partition's `TotalCPUs` and `TotalNodes`, keep the limits that `scontrol` did give, and say which values are guesses.
Found by: the tester of public reports
