# A job runs again after a restore, and a job that follows it silently lacks a file that only its lost run removed

**Open.** `tests/known_issues/cases/follower-lacks-file-that-lost-run-removed/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`: after a restore, a follower "gets the new run's versions".
Trigger: A job removes an input, and the stand-ins or `run` apply that to the directory. A backup is restored, and the job ends again without removing it. Rows that only the lost run added to a table that others have added to stay likewise.
Expected: A follower reads that input, or fails.
Got: It completes without it.
Cause: The record of fetches (`client/fetching/record.py`) lists the files that were written, and not those that were removed. So the absence passes for the user's removal.
Repeats: 1 of 1
Control: If the lost run does not come back, the follower reads the file.
Avoid: After a restore, fetch each job that ran again before you submit its followers.
Made by: no fix
Found by: a model that fixed [the files that a lost run has made](follower-gets-lost-runs-files-after-restore.md)

**Options.** Giving the follower every missing input of a job that ran again would undo the user's own removals, which is a wrong answer too. A fix needs each fetch to record its removals, and the inputs to carry them. That was not built.
