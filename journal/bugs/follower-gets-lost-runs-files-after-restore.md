# A job runs again after a restore, and a job that follows it silently gets the files that were fetched from its lost run

Found by a model testing the operator's side. It came with the receipts' marks, and was in no release.

**How it showed.** A leg was fetched, a backup was restored, and the leg completed with another restart file. A follower with `afterok` read the lost run's file, and completed.

**Cause.** The mark said that the directory had had all of that job. Only a fetch compared the time by which the job had ended.

**Fix.** `received_by` compares it too, and lists a job that runs or has ended again as unknown and as a lost run. The follower then gets that job's versions. If lines that the job appended differ from those in the directory, it fails and says to fetch the job first.

**Cost.** A submission with a dependency asks for the statuses of up to 200 earlier jobs that have come back, since the named job may have had one that ran again. Older ones are not asked about. A file that only the lost run changed stays in the directory, and counts as the user's.

**Test.** `test_a_directory_has_not_had_the_run_that_follows_a_restore` in `tests/client/test_marks.py`, and `test_rows_of_a_lost_run_*` in `tests/store/test_following.py`.
