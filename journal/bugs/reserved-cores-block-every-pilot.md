# The centre reserves a core of each node for the system, `init` counts it as a slot, no pilot is ever accepted, and `doctor` says that the settings suit.

**Found by** the tester of public reports. Nodes with `CoreSpecCount=1`, as some large machines have, and the sizes that `towline init --site` writes. `add-site` uses the same code. It is 4. `sbatch` refuses each pilot with "Requested node configuration is not available", and the job stays queued. `doctor` repeats those words, but of the limits it says "the settings suit the partition main".

**Cause.** site/providers/slurm_limits.py:45 takes sockets times cores from `sinfo`. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.

**Fix.** The cores are read from `scontrol show node`, less the system's and within `MaxCPUsPerNode`. For all other rules, the check of the limits asks `sbatch --test-only`.

**Test.** `tests/site/test_slurm.py`, `test_init_counts_the_cores_that_a_job_can_get_also_of_nodes_that_are_powered_down`.
