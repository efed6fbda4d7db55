# A partition takes no job below two nodes, and a small job never gets a pilot there, while `doctor` says that the settings suit.

**Open.** `tests/known_issues/cases/least-nodes-of-partition-blocks-pilots/` shows it.

Kind: hang
Rank: 2
Area: Sites
Promise: docs/sites.md: "`towline init` reads all these from the default partition", and `towline doctor` "names each setting that does not suit the Slurm partition".
Trigger: A partition with `MinNodes=2` and three idle nodes, the sizes that `towline init --site` writes, and a job that fits one node.
Expected: A pilot of two nodes runs the job. At the least, `doctor` names the partition's least size.
Got: Each pilot has one node, and is cancelled with "Slurm can never start it: PartitionConfig". The job stays queued, no message names the limit, and no documented key sets a least size.
Cause: site/providers/slurm_limits.py:55 does not read `MinNodes`, and site/providers/slurm.py:219 knows only pilots that are too wide or too long. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.
Repeats: 2 of 2
Control: Without `MinNodes`, the job completes.
Known: no
Fix: Read the least size, and widen pilots to it. `QOSMin` reasons, which are among `_HOPELESS`, and PBS's `resources_min.nodect` need the same (read).
Found by: the tester of public reports
