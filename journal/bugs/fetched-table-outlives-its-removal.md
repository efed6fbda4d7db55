# A job moves a shared table away, and if you then fetch the members that wrote it, its follower silently gets the old table back

**Fixed:** [the submitted directory only moves forwards](../directory-moves-forwards.md). `tests/end_to_end/test_forwards.py` covers that rule.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: W5: a job with `--dependency` gets the changes of those that it follows.
Trigger: Two jobs append to `table`. A third follows both, runs `mv table table.1`, and ends. The user fetches the first two to the directory, and submits a fourth with `afterok` on the third. That one appends to `table`.
Expected: The fourth job begins a new table, or fails and names it.
Got: It completes with `head a b d`.
Cause: The second fetch merges rows, which gives the file the time of that fetch. That is later than the third job's end, so `Merge._users_stays` in `store/tree_follow.py` takes the file for one that the user wrote after the removal.
Repeats: every time
Control: Passes without the fetches.
Avoid: Fetch the members to another directory.
Made by: no recent fix. 712c60c1 does the same, and 9c6dc695 mends only a poll before the job's end.
Found by: a model testing the newest fixes

No fix was built. Failing each follower whose fetched file is newer than the removal would break the promise that a file which you write later stays. The removal would have to record the lines that it ended.
