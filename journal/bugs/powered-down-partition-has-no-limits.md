# All nodes of a cloud partition are powered down, and `init` writes 64 slots for nodes of 8 cores, with no word that it could not read them.

**Found by** the tester of public reports. An idle partition of `State=CLOUD` nodes, which Slurm 22.05 hides from `sinfo` unless the centre has set `PrivateData=cloud`. The template's 64 slots and 16 nodes, with only the advice to edit the limits. `doctor` was seen once to say "cannot read the limits of the partition cloud" and "check `partition`", which is right as it is. `add-site` refuses for the same cause (read).

**Cause.** site/providers/slurm_limits.py:45 needs a line from `sinfo`, and deploy/description.py falls back to the template in silence. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.

**Fix.** If Slurm shows no node, the partition's `TotalCPUs` over `TotalNodes` is used. That counts hardware threads, which `sbatch --test-only` then shows. If nothing can be read, the file says that its limits are guesses.

**Test.** `tests/site/test_slurm.py`, `test_init_counts_the_cores_that_a_job_can_get_also_of_nodes_that_are_powered_down`.
