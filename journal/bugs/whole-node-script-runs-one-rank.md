# A script asks for a whole node and runs `mpiexec ./model`, and the model runs on one rank with no word that `-n` was needed.

**Open.** `tests/known_issues/cases/whole-node-script-runs-one-rank/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: docs/unchanged.md: "What it cannot run rightly it refuses, with the cause and a remedy." docs/batch-scripts.md: "If it spells none out, give `-n`."
Trigger: Plain use: `#SBATCH --nodes=1 --exclusive`, and `mpiexec ./model` or `mpiexec -n $SLURM_CPUS_ON_NODE ./model`.
Expected: A refusal or a warning that asks for `-n`, as a step gets that is too wide. Slurm 22.05 started one rank for each of the node's 4 cores.
Got: One rank on each node, and the job completes. A model that was meant for 512 ranks runs on 4.
Cause: src/towline/batch/plan.py:27-31 counts a step whose size cannot be seen as 1, and line 38 makes that a node of one core. Seen.
Repeats: 2 of 2
Control: With `-n 4` there are 4 ranks.
Known: no
Fix: Refuse a script that names only nodes and has an `mpiexec` without a count, or a count that cannot be worked out.
Found by: the tester of batch scripts
