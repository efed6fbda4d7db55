# A rerun's rows followed those of a first try that `run` had brought back

Found by a model testing the clients. It is another shape of [rerun-appends-after-its-first-try](rerun-appends-after-its-first-try.md).

**Cause.** What `run` wrote counted as the user's for every other job, and `run` dropped the record that said who wrote it.

**Fix.** A rerun may replace what `run` wrote for an earlier try, if that is unchanged. `run` keeps its entries in a file that only the fetch of a rerun uses.
A try is known by its inputs as well as its id, since every `run` with no deployment is job 1, and its files are the only copy. Each try still has its own
entry in the ledger.

**Rejected.** Keeping the record itself. A folder that has one counts as a folder of results, and is left out of copies beside it.

**Test.** `tests/client/test_appending.py`, `test_a_rerun_takes_the_place_of_a_try_that_run_...`; `test_a_rerun_after_...` in `test_fetching_at_random.py`.
