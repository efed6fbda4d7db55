# Another user's job wrote outside the directory that an admin fetched it to

Found by a model testing the clients. A file in the admin's own folder was replaced.

**Cause.** The fetch dropped that job's `--writes`, but the folder was still among the targets of its links, which may be written.

**Fix.** All targets of another user's job count as shared, as a branch's do, so none is written. That holds also for a job with no checkpoint yet.

**Test.** `test_below_writes_a_rerun_replaces_its_first_try_and_another_users_job_writes_nothing` in `tests/end_to_end/test_only_copies.py`.
