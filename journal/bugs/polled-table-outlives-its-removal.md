# A job moves a shared table away, and if you poll while it runs, its follower silently gets the old table back

**Fixed.** The fix below has since given way to [dating merged lines by their job](../directory-moves-forwards.md), which `tests/end_to_end/test_forwards.py` covers.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: W5: a job with `--dependency` gets the changes of those that it follows.
Trigger: Two jobs of the stand-ins append to `table`. A third follows both, runs `mv table table.1`, and computes on. The user runs `squeue`, and submits a fourth with `afterok` on the third. That one appends to `table`.
Expected: The fourth job begins a new table, with its own row.
Got: All read `COMPLETED`. The fourth saw `head a b d`, and the directory has the old rows both in `table.1` and in `table`.
Cause: The poll merges the members' rows, which gives the file the time of the poll. The removal now has its own, earlier time, so `Merge._users_stays` in `store/tree_follow.py` takes the polled file for one that the user wrote after it (`users.mtime_ns > write.at_ns`, before `may_be_a_jobs`).
Repeats: every time
Control: Passes without the poll.
Made by: 9a4b450f, which dates a removal by its own time. With 712c60c1 the case passes.
Found by: a model testing the newest fixes

**Fix.** The removal of a file that earlier jobs have appended to is dated by its job's end again, since only such a file gets the time of a poll. That brings [the older bug back for those files](follower-lacks-table-that-you-wrote-after-its-removal.md), which needs a user's write where this one needed only a poll.
