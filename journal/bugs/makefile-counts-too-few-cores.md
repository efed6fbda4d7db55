# A whole-node job silently runs one rank, if a Makefile or a compiled program takes the count from the node's cores

**Open.** `tests/known_issues/cases/makefile-counts-too-few-cores/` shows it.

Kind: wrong answer
Rank: 3
Area: Queue
Promise: BS1; `docs/batch-scripts.md`, "such a script is refused, or fails at that step"
Trigger: A script with `--nodes=1 --exclusive` runs `make`, whose recipe is `mpiexec -n $(SLURM_CPUS_ON_NODE) ./model`.
Expected: A rank for each core, or a failure that names `-n`.
Got: The step has one rank, and the job completes.
Cause: `batch/counted_steps.py` [follows the count](called-script-counts-too-few-cores.md) only through the shell and Python scripts that the submission sees, and not through other programs or files.
Repeats: every time
Control: The same line in the batch script is refused.
Avoid: Give `-n`, or add `--ntasks-per-node`, if a script asks for whole nodes.
Made by: no fix
Found by: the model that fixed this for scripts
