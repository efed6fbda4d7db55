# The user touches or adds to a table that began empty, and a follower silently lacks the earlier job's rows

**Open.** `tests/known_issues/cases/touched-table-hides-rows-from-follower/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: W5, W8; `docs/batch-scripts.md`, "If you only added to the file ... it gets those of the job's lines that it lacks"
Trigger: `touch table` comes before each `sbatch`. The first job has appended a row, and is not back. `echo note >>table` does the same.
Expected: The follower reads both rows, or fails and names the file.
Got: It reads only its own row, and completes. The directory then gets both rows, so nothing shows that its result lacks one.
Cause: `_due_after_user` in `store/tree_follow.py` takes `held_bytes == 0` for a file that was begun afresh, also if it was empty at the submission and still is.
Repeats: 3 of 3
Control: Passes without the second `touch`.
Avoid: Give the table a first line before the first submission, or poll before you touch it.
Made by: no fix
Found by: a model that tried to break the fixes
