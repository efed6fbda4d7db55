# A whole-node job that waits or is held during the upgrade from deaa6be6 then runs its model on one rank, and completes with no warning

**Open.** `tests/known_issues/cases/upgraded-whole-node-job-runs-one-rank/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/batch-scripts.md, whole nodes: "`nproc`, `$SLURM_CPUS_ON_NODE` and a launcher with no count all follow that size". docs/operations.md: "waiting ones run, and checkpointed ones resume".
Trigger: Under deaa6be6 a script with `--nodes=1 --exclusive` calls another script, or a Makefile, with `mpiexec -n $(nproc)`. The deployment is upgraded before that step starts.
Expected: The step has the node's cores, or the job fails with its cause, as deaa6be6 failed it.
Got: The step has one rank on a machine of 32 cores. The job is `completed`, and its history says nothing.
Cause: 9567cea0 deleted the guard that failed such a step, but jobs with the old "open" node of one slot still run. Seen. `rerun-after-upgrade-runs-one-rank` has the same cause, and a fix that only refuses the rerun leaves this.
Repeats: 4 of 4
Control: Submitted after the upgrade, the step has 32 ranks. With no upgrade, deaa6be6 fails the job and names `-n`.
Fix: Give a job with an open node its real size if it has never started. Fail one that has started at a step whose count equals the old size of one, or at least have `apply` name all such jobs before it upgrades.
Found by: a model testing the known bugs
