# Members with templates each submit a `singleton` job, and those silently lose each other's changes in a folder of `--writes`

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`, `singleton` orders jobs and brings their changes (BS10)
Trigger: Two members with `--template` and `--writes DIR` each run `sbatch -d singleton tally`, which adds one to `DIR/count`.
Expected: The second reads 1 and writes 2, or fails.
Got: Both read 0, write 1 and complete. Their fetches were not tried.
Cause: Another member's namesake [is waited for, but gives no files](singleton-lets-members-jobs-overlap.md) (`QueueJob.only_after`), although all members share that folder.
Repeats: every time
Control: None was run.
Avoid: Let each member write a file of its own, and add them up in one later job.
Made by: not looked into
Found by: a model that tried what the journal called left over

No fix was tried.
