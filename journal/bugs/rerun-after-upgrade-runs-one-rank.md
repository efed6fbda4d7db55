# deaa6be6 has failed a whole-node job because it would run one rank, and after the upgrade `towline rerun --failed` runs it on one rank and reports it completed

**Open.** `tests/known_issues/cases/rerun-after-upgrade-runs-one-rank/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/batch-scripts.md, on whole nodes: "`nproc`, `$SLURM_CPUS_ON_NODE` and a launcher with no count all follow that size". docs/operations.md: a job keeps the earlier release's behaviour only "until `towline rerun` starts it anew".
Trigger: Under deaa6be6 a script with only `--nodes=1` calls a helper with `mpiexec -n $(nproc) ./model`, and is failed for that. The new release says that such scripts now work, so after the upgrade the user runs `towline rerun --failed`.
Expected: The rerun has a whole node of four cores, as a new submission does. Or it is refused, or fails as before.
Got: It has one core, runs one rank, and is `completed` with no warning.
Cause: coordinator/state/chains/legs.py:49 copies the stored spec, with its `node_size` of "open" and its one slot. The guard that failed such a job (batch/counted_steps.py of deaa6be6) has been deleted. Seen.
Repeats: 4 of 4
Control: The daemons are restarted without an upgrade, and the rerun fails as the first try did.
Fix: Refuse `rerun` and `branch` of a spec whose `node_size` is "open", and say to submit the script again. The same mark would let a waiting job's history carry a warning, which would narrow B17.
Found by: a model testing the operator's tools
