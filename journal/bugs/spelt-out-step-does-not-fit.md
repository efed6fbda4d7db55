# A script that names only nodes spells its step out with `--ntasks-per-node`, `-N 1 -n 4` or `a : b`, and the job is made too small and fails at that step.

**Open.** `tests/known_issues/cases/spelt-out-step-does-not-fit/` shows it.

Kind: broken promise
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "With only `--nodes`, the job gets slots for the widest step that the script spells out."
Trigger: `#SBATCH --nodes=2`, and one of `srun --ntasks-per-node=4 ./model`, `srun -N 1 -n 4 ./model`, or `srun -n 4 ./ocean : -n 2 ./xios`.
Expected: The step runs. Slurm 22.05 ran the second of them; the others were not tried there.
Got: The submission is accepted, and the job fails when it reaches the step: "its 4 ranks do not fit, as asked, on nodes with 2(x2) cores".
Cause: src/towline/batch/plan.py:16-31 reads only the first `-n` and `-c` of a line, and line 38 spreads that over all nodes. Seen.
Repeats: 2 of 2
Control: `srun -n 8` gets its slots.
Known: no
Fix: Read the step's words with the launchers' own tables, and take the most cores that it needs on one node.
Found by: the tester of batch scripts
