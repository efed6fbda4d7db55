# A fetch put half a file in the way of its own delivery

Found by a model testing delivery. The job then stayed paused.

**Cause.** Only a fetch that follows checkpoints left out the files that are delivered to its directory.

**Fix.** Every fetch of a job that has not ended leaves them out, by their real place. Such a fetch is not recorded as whole.

**Test.** `test_a_fetch_of_a_running_job_puts_nothing_in_the_way_of_its_delivery` in `tests/end_to_end/test_only_copies.py`.
