# A job runs again after a restore, and a job that follows it silently reads rows that only its lost run added to a shared table

**Fixed by a refusal.** The submission lists the shared files that the job has added to, and the follower fails if the run that counts has no write of one. Any change of the file by its user ends the doubt, even one that leaves the rows. `tests/client/test_marks.py` has the test.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`: after a restore, a follower "gets the new run's versions".
Trigger: A job appends to a table that the user or another job has added to as well, and its rows are fetched. A backup is restored, and the job ends again without adding any.
Expected: A follower lacks those rows, or fails.
Got: It completes, and has read them.
Cause: `_left_by_lost_runs` (`client/fetching/receipts.py`) leaves out a merged file, since the new run's version would lack the others' rows. The new run has no write of it, so no merge looks at it.
Repeats: 1 of 1
Control: If the lost run does not come back, the follower lacks the rows.
Avoid: After a restore, check the shared tables of each job that ran again.
Made by: no fix
Found by: a model that fixed [the files that a lost run has made](follower-gets-lost-runs-files-after-restore.md)

**Other options.** Cutting the rows out needs their place in a file that the user may have edited since. Failing the follower until the job is fetched again would seldom help, since the stand-ins fetch it at once and the rows stay.
