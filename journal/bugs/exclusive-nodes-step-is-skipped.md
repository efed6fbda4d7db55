# A script asks for exclusive nodes with few tasks and gives the threads on the `srun` line, and the model never runs while the job completes.

**Open.** `tests/known_issues/cases/exclusive-nodes-step-is-skipped/` shows it.

Kind: wrong answer
Rank: 2
Area: Launchers
Promise: docs/batch-scripts.md: "Submit a script for Slurm or PBS as it is." docs/unchanged.md: "What it cannot run rightly it refuses, with the cause and a remedy."
Trigger: Plain use, and the usual hybrid script at centres that hand out whole nodes: `#SBATCH --nodes=1 --ntasks-per-node=2 --exclusive`, `srun -c 2 ./model`, and any command after it.
Expected: The step runs, as under Slurm 22.05, where the job has all cores of the node. Or the job fails and names `--cores-per-rank`.
Got: "srun: error: its 2 ranks do not fit, as asked, on nodes with 2 cores" in the log. The script goes on without its model, and the job is `completed`. A chain would go on submitting empty legs.
Cause: src/towline/batch/slurm.py:135 takes `--exclusive` for placement. pilot/lead/launched_steps.py:163-169 fails the job only if the script gave no count of tasks, and otherwise blames the script. Seen.
Repeats: 2 of 2
Control: With `#SBATCH --cpus-per-task=2` the step runs.
Known: no
Fix: With `--exclusive` the size of a node is the centre's: size it for the widest step, and fail the job with the remedy if a step still does not fit.
Found by: the tester of batch scripts
