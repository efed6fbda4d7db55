# A partition takes no job below two nodes, and a small job never gets a pilot there, while `doctor` says that the settings suit.

**Found by** the tester of public reports. A partition with `MinNodes=2` and three idle nodes, the sizes that `towline init --site` writes, and a job that fits one node. Each pilot has one node, and is cancelled with "Slurm can never start it: PartitionConfig". The job stays queued, no message names the limit, and no documented key sets a least size.

**Cause.** site/providers/slurm_limits.py:55 does not read `MinNodes`, and site/providers/slurm.py:219 knows only pilots that are too wide or too long. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.

**Fix.** A refusal now tells the scheduler the least size, as it already told the greatest, and later pilots are that wide. Under `QOSMinNode` or `QOSMinCpu` the size doubles, which has not been run. `init` and `doctor` read `MinNodes`.

Widening the request in the provider alone was considered, but the scheduler would then not count those nodes against the limit and the budget. PBS refuses such a job at once, and `sites` shows its words.

**Cost.** One refused pilot after each change of leader.

**Test.** `tests/site/test_slurm.py`, `test_a_small_job_gets_a_pilot_under_a_centres_rule`.
