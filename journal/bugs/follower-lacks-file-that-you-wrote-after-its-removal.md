# You write a file that a running job has removed, and a job that follows that one silently lacks it

**Open.** `tests/known_issues/test_stale_inputs.py` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/batch-scripts.md`, a dependency brings a job's changes, except to files that you have written since (BS10)
Trigger: A job runs `rm obs` and goes on. The user writes `obs` anew. Once the job has ended, and before it is polled, another is submitted with `afterok`.
Expected: The follower reads the user's file, or fails for it.
Got: It finds no `obs`, and reads `COMPLETED` if its script goes on.
Cause: [A removal is dated by its job's end](../merging-followed-jobs.md), so it passes for newer than the user's write.
Repeats: every time
Control: A file that is written after the job's end reaches the follower.
Avoid: Write such a file only once the job that removes it has ended.
Made by: not looked into
Found by: a model that tried what the journal called left over

No fix was tried. The output would have to record when each name was removed.
