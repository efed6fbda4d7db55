# A coupled run stopped after one segment, and `run` exited 0

The tester of chains had an ocean and an ice job each leave a flag, and submit the next segment if both were there.

**Cause.** Each job has its own copy, and vain looks were compared only with the user's files.

**Fix.** `run` judges the jobs of each chain against each other at its end, and so do `wait` and `fetch` for those that they are given. They exit 1, and name the flag and its maker: see [stale-versions](../stale-versions.md).

**Test.** `test_run_fails_if_two_jobs_of_a_chain_miss_each_others_flag` in `tests/end_to_end/test_rivals.py`.

**For users.** `run` now exits 1 if unordered jobs of one chain have missed or overwritten each other's files, which `1d6c495b` let pass.
