# Members with templates each submit a `singleton` job, and those silently lose each other's changes in a folder of `--writes`

**Fixed** by a failure that names the folder, if a namesake of another member's has it too. Bringing only that folder's changes was rejected, since a directory records whose changes it has had by job, and not by folder. `test_singleton_jobs_of_members_do_not_share_a_folder_of_writes_in_silence` in `tests/end_to_end/test_followers.py` covers it.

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
