# A job runs again after a restore, and a job that follows it silently lacks a file that only its lost run removed

Found by a model that fixed [the files that a lost run has made](follower-gets-lost-runs-files-after-restore.md).

**How it showed.** A job removed an input, and the stand-ins applied that to the directory. A backup was restored, and the job ended again without removing it. A follower completed without the file.

**Cause.** Fetches recorded what they wrote, and not what they removed. So the absence passed for the user's removal.

**Fix.** The receipts record what each job's fetch removes, before it does. A submission lists those of a lost run's paths that are still absent in `Tree.from_checkpoints`, and the follower gets what the run that counts has there. A file that only a checkpoint lacked had the same fault, and the same fix. The user's own directory does not get the file back. [A lost run's rows](follower-reads-rows-of-lost-run.md) are still open.

**Other options.** Giving the follower every missing input of a job that ran again would undo the user's own removals.

**Cost.** A fetch that removes something writes the receipts once more. They keep the removals of the job that was fetched last, and of the newest others up to 100,000 paths. Older ones pass for the user's.

**Test.** `test_a_follower_gets_what_only_a_lost_run_has_removed` and the two tests after it, in `tests/client/test_marks.py`.
