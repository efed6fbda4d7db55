# `sbatch -d afterok:2` says "you have no job 2" once that job has been removed from the stores, although `sacct` lists it as `COMPLETED`.

**Open.** `tests/known_issues/cases/dependency-on-removed-job-is-refused/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: workflows.md: the stand-ins know their jobs "until 30 days after each ends".
Trigger: A job of the stand-ins is back. The user frees its room with `towline remove`, and then submits the next leg with `afterok` on it.
Expected: The leg runs, since the dependency is met and the files are here.
Got: The submission is refused.
Cause: client/needs.py:46 has every word of a dependency looked up in the deployment, before line 83 drops the settled ones. The code was read, and the effect was seen.
Repeats: 2 of 2
Control: If the job is not removed, the leg runs.
Known: no
Fix: Drop the dependencies that the ledger shows as settled before they are looked up.
Found by: the tester of chains and connectors
