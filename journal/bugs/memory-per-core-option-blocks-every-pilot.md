# A Slurm site has `memory_per_node_bytes`, and `--mem-per-cpu` among its `options`, and `sbatch` refuses every pilot.

**Open.** `tests/known_issues/cases/memory-per-core-option-blocks-every-pilot/` shows it.

Kind: broken promise
Rank: 3
Area: Sites
Promise: docs/sites.md: "`options` go to `sbatch`, and override Towline's own."
Trigger: Both settings together. Some centres accept memory only by the core.
Expected: The option takes the place of Towline's `--mem`, and the job completes.
Got: `sbatch` says that the two options exclude each other, although the user gave only one. The job stays queued.
Cause: site/providers/slurm.py:128 adds `--mem` whatever `options` holds, and relies on the later option to win. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.
Repeats: 2 of 2
Control: With `--mem=1800M` as the option, the job completes.
Known: no
Fix: Leave out each of Towline's own options if `options` has one that Slurm holds to exclude it.
Found by: the tester of public reports
