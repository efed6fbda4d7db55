# A job that follows an array fails although the failed member's rerun has completed

**Open.** `tests/known_issues/cases/follower-of-mended-array-fails/` shows it.

Kind: broken promise
Rank: 2
Area: Chains
Promise: BS10, U20; `docs/batch-scripts.md`, "It gets all their lines"
Trigger: Three members append to one table. Member 2 fails before it writes, and its rerun completes. The user submits an analysis with `afterok` on the array, and then with `afterany`.
Expected: It reads all three rows, at least with `afterany`.
Got: "it needs job 2, which failed", also for `afterok:1_2`; and then "job 1 and job 4 each give it a different table".
Cause: `_meant` in `client/needs.py` takes every try of a member, where the coordinator's takes the newest for a job's own call. `Merge._merge` in `store/tree_follow.py` then treats the rerun's append as a whole write, since the directory has had its first try, which never touched the table.
Repeats: 3 of 3
Control: Passes if no member fails.
Avoid: Name the completed jobs one by one, and the first member as `1_1`.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
