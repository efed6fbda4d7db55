# If you fetch a later leg of the stand-ins before a poll, the sound legs read FAILED

**Fixed.** `test_a_poll_leaves_the_files_that_a_followers_fetch_has_brought` in `tests/client/test_side_job_rows.py` shows it.

Kind: sound job fails
Rank: 2
Area: Chains
Promise: W9 and `docs/workflows.md`: a job reads `FAILED` only if another job wrote its file "meanwhile".
Trigger: Two jobs of the stand-ins rewrite a restart file, the second with `afterok` on the first. The user runs `towline fetch` of the second to the directory, and then `sacct`. So it is if the second is from `towline submit`.
Expected: Both read `COMPLETED`.
Got: The first reads `FAILED`: "it wrote restart, which another job or program also wrote after its submission ... let one job wait for the other", which it did. It leaves `restart.job-2`. The second reads `FAILED` because of `afterok`.
Cause: `Queue._bring_back` in `client/workflows/queue.py` replays the first job though the receipts show that it has come with its follower, and `_clash` takes the follower's newer version for a rival's.
Repeats: every time
Control: Without the fetch, both read `COMPLETED`.
Made by: no fix. 1d6c495b does the same.
Found by: a model testing the newest fixes

**Fix.** If the receipts show that a job came with a follower, its replay leaves out the paths that the fetch of that follower, or of a later job, has written. A job that has run again after a restore is replayed in full.

**Not chosen.** Skipping the replay would leave the files that the job has removed, since a fetch removes nothing.
