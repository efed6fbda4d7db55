# The same `rerun --failed` is given twice before a member completes, and a follower of the array fails

**Open.** `tests/known_issues/cases/second-rerun-does-not-mend-array/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`, "An array's first id stands for all members' newest tries"
Trigger: `rerun --failed 1-3` makes job 4, which fails too. The same command then makes job 5, which completes. An analysis has `afterok:1`.
Expected: It runs.
Got: It fails with "it needs job 4, which failed".
Cause: `_meant` in `client/needs.py` leaves out only the jobs in some `rerun_of`. Both reruns name job 2 alone.
Repeats: 3 of 3
Control: Passes if the second command names job 4.
Avoid: Rerun a member's newest try.
Made by: no fix
Found by: a model that tried to break the fixes
