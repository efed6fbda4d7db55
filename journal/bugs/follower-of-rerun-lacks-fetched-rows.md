# The user fetches an array and reruns its failed member, and a follower silently lacks all other members' rows

**Open.** `tests/known_issues/cases/follower-of-rerun-lacks-fetched-rows/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Promise: `docs/batch-scripts.md`, "Jobs that do not follow each other appended to one file: it gets all their lines"
Trigger: Members append to one table, and one fails before it writes. The user fetches all, reruns that one, and submits an analysis with `afterok` on the array. `afterany`, or the rerun's own id, does the same.
Expected: The analysis reads `head m1 m2 m3`.
Got: It reads `head m2`, and completes. A fetch then gives the directory all rows, so nothing shows that its result lacks two.
Cause: `_replaced_tries` in `store/tree_follow.py` counts a fetched first try whether or not it wrote the file. `_drop_lines_of` finds no history, so `_merge` skips the append and takes the rerun's whole file.
Repeats: 3 of 3
Control: Passes if nothing is fetched.
Avoid: Fetch the rerun too, before you submit a job that follows it.
Made by: no fix. But with `afterok` on the array, the analysis failed with a reason until aadeb468.
Found by: a model that tried to break the fixes
