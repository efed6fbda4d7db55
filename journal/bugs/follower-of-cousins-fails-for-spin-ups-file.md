# A branch in between is removed, and a follower of cousins fails for a file that only their common ancestor appended to

Found by a model reading [the fix for cousins](follower-of-cousins-doubles-spin-up-rows.md), which made it. It was in no release.

**How it showed.** A spin-up appended to a table that no branch touched. With the branches in between removed, a follower of two of their branches failed, and named the table. So did a follower of the spin-up and one such branch, for a file that the spin-up had never written.

**Cause.** Without the checkpoint in between, all that a branch had inherited was in doubt.

**Fix.** Two facts settle more. If both have the file with one size and time, and the branch has added nothing, it is one ancestor's version. If an ancestor is followed too, its own files show whether it has lines there.

**Wrong guess.** The suspicion was that cousins which share no lines ran rightly under `1d6c495b`. If both have appended different lines, that release fails the follower too, and it still fails, as the manual says. Comparing their first lines was not built: a checkpoint can fall within a line, and a binary file has none.

**Cost.** If a branch in between is gone, each ancestor that is followed is read once more for each such branch.

**Test.** `test_a_follower_of_cousins_needs_no_branch_in_between_for_the_files_that_are_not_in_doubt` in `tests/end_to_end/test_chains_run_again.py`.
