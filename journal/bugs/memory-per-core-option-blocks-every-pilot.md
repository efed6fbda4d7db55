# A Slurm site has `memory_per_node_bytes`, and `--mem-per-cpu` among its `options`, and `sbatch` refuses every pilot.

**Found by** the tester of public reports. Both settings together. Some centres accept memory only by the core. `sbatch` says that the two options exclude each other, although the user gave only one. The job stays queued.

**Cause.** site/providers/slurm.py:128 adds `--mem` whatever `options` holds, and relies on the later option to win. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.

**Fix.** `--mem` is left out beside `--mem-per-cpu` or `--mem-per-gpu`, and `--cpus-per-task` beside `--cpus-per-gpu`.

**Test.** `tests/site/test_slurm.py`, `test_a_small_job_gets_a_pilot_under_a_centres_rule`.
