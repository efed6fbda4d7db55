# A job that follows the next leg of a rerun fails for a file that the failed try has left

**Fixed.** `test_a_fetched_first_trys_file_gives_way_to_the_reruns_next_leg` in `tests/store/test_following.py` shows it.

Kind: sound job fails
Rank: 2
Area: Chains
Promise: W5; `docs/batch-scripts.md`, "What a job gets from earlier ones"; `docs/workflows.md`, "The changes of all jobs that a job has built on come back first or with its own, also those ... of reruns".
Trigger: A leg writes its restart file and fails, and a poll brings that back. The user reruns it, the rerun submits the next leg, and the user submits a job with `afterok` on that leg. The user has touched no file.
Expected: It completes, with the last leg's restart file, as a follower of the rerun itself does.
Got: It fails before it starts: "job 4 has changed restart, and nothing shows whether you put yours there before or after that. Fetch job 4 ...". If the legs also append to a table, that fetch is refused too: "has had the lines of another try of the job added, and has changed since". Fetching the rerun first works, and no message says so.
Cause: `fetched_tries` in `store/tree_follow.py` gives only the earlier tries of the job that is followed, and not those of the jobs in its lineage. So `_users_stays` takes the failed try's file for the user's.
Repeats: every time
Control: If the failed try has not written the file, the job completes.
Made by: the fixes that give followers their chain's changes; c08c157d has it too. 1d6c495b completes the job.
Found by: a model testing the newest fixes

**Fix.** For a job that a user submits, the coordinator also names the earlier tries of the legs before the followed one. A file gives way if it has the size, time and mode with which such a try left it, and that try was fetched. The test covers the merge. The coordinator's part was checked with the case, also with legs that append to a table.

**Not chosen.** Letting any file give way once a try has been fetched would drop a user's edit in silence.

**Cost.** Such a job looks at up to 100 legs, and reads the trees of their fetched tries. If the rerun lies further back, or it, its try or a leg between has been removed, the job still fails before it starts, and the rerun must be fetched first.
