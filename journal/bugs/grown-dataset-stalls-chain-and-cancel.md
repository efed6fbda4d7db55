# A large file was added to a dataset, and a running chain stood still, and could not be cancelled, until that file had been hashed

Found by a model testing recent fixes. One site added 600 GB to its copy while a chain ran. The leg then stayed "running: the jobs that its script has submitted are being made",
`cancel` did not return, and `rerun` was refused. The fix of [scripts-job-is-accepted-with-one-dataset-copy](scripts-job-is-accepted-with-one-dataset-copy.md) had made it, so no release has it.

**Cause.** A recount asked each site to hash its whole folder, and waited with no limit. The caller's end was kept back until then, also after a cancel.

**Fix.**

- The survey names the job's manifest. A site looks only at those names, and hashes no file whose size has changed. It has its own turn and threads, so it does not wait behind a user's survey of the new files.
- A site that needs over `patience_s` counts as out of reach. After `10 × patience_s` in all, the job is made anyway, and its story says that files may be down to one copy.
  A job that asks while another's recount is under way may wait for both.
- The calls of a job that was cancelled, or whose failure ends its chain, wait for no recount. None of their jobs will run, and a rerun counts again.

**A wrong guess.** One new unreadable file was thought to make a recount store the whole dataset. It does not, since such a file is only marked in the list.
By reading, growth past 2 million names did, since that refusal was taken for a site with no copy. New names no longer count.

**Cost.** Each site reads the job's manifest for each recount. Lost files that take longer than the limit to store stay at one copy. On a file system whose change times cannot be trusted,
a large dataset delays each leg by `patience_s` and is not counted.

**Tests.** `test_a_recount_reads_only_the_jobs_files_...` in `tests/store/test_datasets.py`, and `test_a_recount_that_never_ends_...` in `tests/coordinator/test_queue_calls.py`.
