# A job reads `FAILED` in `sacct`, but its `afternotok` job fails with "it needs job 2 to fail, which completed".

**Open.** `tests/known_issues/cases/rescue-job-skips-job-that-reads-failed/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: workflows.md: a job reads `FAILED` if "It wrote a file that another job or program also wrote meanwhile", and `sbatch` takes every directive.
Trigger: A model and a rescue job with `afternotok` go through the stand-in. The model exits 0, but the user has also written its result file.
Expected: The rescue job runs, since the model reads `FAILED`. Or it does not run, as under Slurm, and its reason says that the model reads `FAILED` only for its files, and not that it completed.
Got: It never runs, and the two lines of `sacct` contradict each other.
Cause: client/workflows/queue.py:190 decides that failure in the ledger alone, and line 201 makes up for that only for `afterok`. The code was read, and the effect was seen.
Repeats: 2 of 2
Control: If the model exits with 1, the rescue job runs.
Known: no
Fix: Let the coordinator know of such a failure before it decides the followers, or state the limit and give a reason that agrees with `sacct`.
Found by: the tester of chains and connectors
