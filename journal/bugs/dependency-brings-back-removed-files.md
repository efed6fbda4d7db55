# A dependency brought back files that had been removed

A job made a file, and it came back. The user removed it, and then submitted a job with `afterok` on the first. That job saw the file, and completed.

**Cause.** A job gets the changes of those that it follows, unless its own version is newer. A removal has no time.

**Fix.** The stand-ins' ledger knows that the directory is already past a job. If that job ended as the dependency asks, it is not followed at all.

**Limit.** By the code, a removed file still arrives through a job in between that has not come back, since it is among that one's changes.

**Test.** `tests/end_to_end/test_stand_ins.py`, `test_a_dependency_does_not_bring_back_what_was_removed_after_the_jobs_end`.
