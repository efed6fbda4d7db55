# A whole-node job silently runs one rank, if a script that it calls takes the count from `nproc` or `$SLURM_CPUS_ON_NODE`

**Open.** `tests/known_issues/cases/called-script-counts-too-few-cores/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: BS1; `docs/batch-scripts.md`, "such a script is refused, or fails at that step"
Trigger: A script with `--nodes=1 --exclusive` calls `./model.sh`, which runs `mpiexec -n $(nproc)` and `mpiexec -n $SLURM_CPUS_ON_NODE`.
Expected: A rank for each core, or a refusal that names `-n`.
Got: Each step has one rank, and the job completes.
Cause: `refuse_ranks_by_hardware` in `batch/script_steps.py` searches only the batch script's own text, and the launcher sees only `-n 1`. [The earlier fix](whole-node-script-runs-one-rank.md) left this.
Repeats: 2 of 2
Control: The same lines in the batch script are refused.
Avoid: Give `-n`, or add `--ntasks-per-node`, if a script asks for whole nodes.
Made by: no fix
Found by: a model testing what the fixes left
