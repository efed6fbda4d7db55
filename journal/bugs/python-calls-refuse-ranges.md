# In Python, `wait`, `jobs`, `hold` and `rerun` say "you have no job gyre:1-2", while `cancel` takes that range

**Found by** the tester of the command line and the Python API. `client.wait("gyre:1-2")`. A `Refusal` that says that the jobs do not exist. Only `cancel` and `remove` read ranges.

**Cause.** client/client.py passes the words on unread, except where it calls `self.ids`, which the docs do not name.

**Fix.** Every method that takes several jobs reads its words as the command line does.

**Test.** `tests/cli/test_control.py`, `test_a_job_that_was_removed_before_the_wait_counts_as_it_ended`.
