# The user fetches an array and reruns its failed member, and a follower fails until the rerun is fetched too

**Open.** `tests/known_issues/cases/follower-of-rerun-lacks-fetched-rows/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`, "Jobs that do not follow each other appended to one file: it gets all their lines"
Trigger: Members append to one table, and one fails before it writes. The user fetches all, reruns that one, and submits an analysis with `afterok` on the array. `afterany`, or the rerun's own id, does the same.
Expected: The analysis reads `head m1 m2 m3`.
Got: It fails before it starts, names the table, and says to fetch the rerun first.
Cause: `received_by` in `client/fetching/receipts.py` lists the rerun of a fetched job as unknown, like one whose own fetch was interrupted. So `_append` in `store/tree_follow.py` cannot tell whether the table has its lines.
Repeats: 3 of 3
Control: Passes if nothing is fetched.
Avoid: Fetch the rerun too, before you submit a job that follows it.
Made by: no fix. But with `afterok` on the array, the analysis failed with a reason until aadeb468.
Found by: a model that tried to break the fixes

**Mended so far.** The analysis used to read `head m2` and complete, since `_replaced_tries` counted a fetched first try whether or not it wrote the file. The merge now reads what that try left. If the try wrote the file or is removed, and the file may hold other jobs' lines, the follower fails with a remedy too. The tests are `test_fetched_rows_*` in `tests/store/test_following.py`.

**Cost.** A follower of a rerun reads the listings of its fetched earlier tries.

**For users.** If a job followed an unfetched rerun whose first try you had fetched, check that it saw other jobs' rows in the files that the rerun appended to.
