# The centre reserves a core of each node for the system, `init` counts it as a slot, no pilot is ever accepted, and `doctor` says that the settings suit.

**Open.** `tests/known_issues/cases/reserved-cores-block-every-pilot/` shows it.

Kind: hang
Rank: 2
Area: Sites
Promise: docs/sites.md: "`towline init` reads all these from the default partition", and `towline doctor` "names each setting that does not suit the Slurm partition".
Trigger: Nodes with `CoreSpecCount=1`, as some large machines have, and the sizes that `towline init --site` writes. `add-site` uses the same code.
Expected: `slots_per_node` is 3 of the 4 cores, and a job of two ranks completes.
Got: It is 4. `sbatch` refuses each pilot with "Requested node configuration is not available", and the job stays queued. `doctor` repeats those words, but of the limits it says "the settings suit the partition main".
Cause: site/providers/slurm_limits.py:45 takes sockets times cores from `sinfo`. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.
Repeats: 2 of 2
Control: Without the reserved core, the job completes.
Known: no
Fix: Read the cores that a job can get, less `CoreSpecCount` and `CpuSpecList`, and within the partition's `MaxCPUsPerNode`, which was seen once to fail in the same way. `sbatch --test-only` of one pilot would check all such rules at once.
Found by: the tester of public reports
