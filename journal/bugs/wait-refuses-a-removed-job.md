# `wait` exits 1 with "you have no job" for a job that completed and was then removed

**Found by** the tester of the command line and the Python API. One member of an array has been removed before `towline wait 1-2` begins. "towline: you have no job 1", and exit 1, which a script takes for a failed job.

**Cause.** client/output.py, `changes`, makes its first request with `removed_ok=bool(seen)`, so only a removal during the wait is forgiven.

**Fix.** The first request is answered from the table of removals too. That table now has each job's name, so `gyre:1-300` works as ids do.

**Cost.** Up to 100,000 names in the coordinator's records.

**Test.** `tests/cli/test_control.py`, `test_a_job_that_was_removed_before_the_wait_counts_as_it_ended`.
