# A coupled run whose last component to finish submits the next segment stops after one segment, and `run` exits 0.

**Open.** `tests/known_issues/cases/coupled-chain-ends-in-silence/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: batch-scripts.md: "Submit a script for Slurm or PBS as it is. It runs once, as under `sbatch`", and "`run` follows the whole chain."
Trigger: A coupler submits an ocean job and an ice job. Each leaves a flag, and submits the coupler again if both flags are there.
Expected: The run reaches segment 3, or fails and names the flag that a job could not see.
Got: It stops in segment 1 with both flags in the directory. All jobs complete, and nothing warns.
Cause: coordinator/state/dependencies.py:190 gives each job a copy of its own, and client/late_inputs.py:62 looks for missed inputs only in the directory here, before the other jobs are back. The code was read, and the effect was seen.
Repeats: 2 of 2
Control: If the ice job follows the ocean job, the run reaches segment 3.
Known: workflows.md says of the stand-ins that "jobs that run together cannot talk through files". Nothing says so of `run`, or that it goes unreported.
Fix: At the least, fail the run if a job has looked in vain for a file that another job of its family made before that.
Found by: the tester of chains and connectors
