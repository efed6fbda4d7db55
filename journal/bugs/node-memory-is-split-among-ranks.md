# A script asks for `--mem=1200M` a node, its rank 0 uses 500 MiB and the others almost none, and rank 0 is killed for running out of memory.

**Open.** `tests/known_issues/cases/node-memory-is-split-among-ranks/` shows it.

Kind: broken promise
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "Submit a script for Slurm or PBS as it is." src/towline/pilot/node/step_places.py: "As under a queue, a step's ranks on a node share all that it has."
Trigger: Plain use: `#SBATCH --nodes=1 --ntasks=4 --mem=1200M`, and a model whose first rank gathers the output, as most ocean models' does. PBS's `mem=` is read in the same way.
Expected: The step runs, since a queue limits the sum on a node, and that is under half of the limit.
Got: "rank 0 of `srun python3` ran out of memory: it uses 327 MiB of 300 asked for". The script never asked for 300. With 128 tasks and `--mem=200G`, no rank may pass 1.6 GiB.
Cause: src/towline/batch/plan.py:53-54 divides the node's memory by its tasks, and that share becomes each rank's hard limit. pilot/node/step_places.py:36-39 pools only the shares of idle slots. Seen.
Repeats: 2 of 2
Control: With `--mem=4000M` the same step runs.
Known: no
Fix: Use the share for placing the job, but hold a step's ranks to the sum for the node that the script asked for. `--mem-per-cpu` is a limit on that sum under Slurm too.
Found by: the tester of batch scripts
