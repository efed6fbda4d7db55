# Two legs of the stand-ins that were fetched in their order before a poll both read FAILED

**Fixed.** Found by a model testing the newest fixes.

**How it showed.** The first leg's replay met the second's restart file, and left `restart.job-2`. The second failed because of `afterok`.

**Cause.** A replay spared a follower's files only if that follower's fetch had been the first to bring the job.

**Fix.** If the receipt shows that the directory has had this run of the job, the poll applies only the removals that a fetch leaves out.

**Test.** `test_a_poll_after_fetches_only_removes_what_the_jobs_removed` in `tests/end_to_end/test_stand_ins.py`.
