# A script sizes its job with `--nodes`, `--sockets-per-node` and `--cores-per-socket`, and its model silently runs on one rank a node.

**Open.** `tests/known_issues/cases/sockets-and-cores-give-one-task/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "Nodes, tasks, cores, memory: A slot for each task", and "`srun` ranks, without `-n`: The job's tasks".
Trigger: `#SBATCH --nodes=1 --sockets-per-node=1 --cores-per-socket=4`, and `srun ./model`.
Expected: 4 ranks and SLURM_NTASKS=4, as under Slurm 22.05, which multiplies those counts when no `--ntasks` is given. A refusal that asks for `-n` would do.
Got: 1 rank, SLURM_NTASKS unset, and the job completes.
Cause: src/towline/batch/slurm.py:132-134 lists those options, and `-B`, as unused placement. `--threads-per-core` multiplies too. pilot/lead/launchers/srun.py:57-58 takes them for hints. Seen.
Repeats: 2 of 2
Control: With `--ntasks-per-node=4` there are 4 ranks.
Known: no
Fix: Without a count of tasks, multiply nodes, sockets, cores and threads as `sbatch` does.
Found by: the tester of batch scripts
