# `Client.watch([])` watched every job

Found by a model that tried a tester's leads. A script whose list of failed jobs was empty waited for all of the user's. `rerun([])` raised an error.

**Cause.** To the coordinator an empty list means all jobs.

**Fix.** Both do nothing, as `wait`, `cancel` and `remove` did already.

**Test.** `tests/cli/test_keys.py`, `test_an_empty_list_means_no_job`.
