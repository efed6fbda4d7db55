# A job runs again after a restore, and a job that follows it silently gets the files that were fetched from its lost run

Found by a model testing the operator's side. It came with the receipts' marks, and was in no release.

**How it showed.** A leg was fetched, a backup was restored, and the leg completed with another restart file. A follower with `afterok` read the lost run's file, and completed.

**Cause.** The mark said that the directory had had all of that job. Only a fetch compared the time by which the job had ended.

**Fix.** `received_by` compares it too, and lists a job that runs or has ended again as unknown and as a lost run. The follower then gets that job's versions. If lines that the job appended differ from those in the directory, it fails and says to fetch the job first.

A file that only the lost run had made or changed at first still passed for the user's. The record of fetches says which job wrote each file, so a submission now lists a lost run's untouched files in `Tree.from_checkpoints`, and the follower gets what the run that counts has left there. The fetch of the new run moves that list to the receipts, since the record cannot tell the two runs apart afterwards. The files stay in the user's directory.

The merge had skipped such a path if an earlier leg had written it, and so left the undone version in place. That was so for a fetched checkpoint too, and is mended for both. [Removals](follower-lacks-file-that-lost-run-removed.md) needed more, and [rows in a shared table](follower-reads-rows-of-lost-run.md) are open.

**Cost.** A submission with a dependency asks for the statuses of up to 200 earlier jobs that have come back, since the named job may have had one that ran again. Older ones are not asked about.

**Test.** `test_a_directory_has_not_had_the_run_that_follows_a_restore`, `test_a_follower_lacks_what_only_a_lost_run_had` and the test after it in `tests/client/test_marks.py`, and `test_rows_of_a_lost_run_*` in `tests/store/test_following.py`.
