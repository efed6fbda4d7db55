# A stopped `run` went on with its chain

Found by a model testing chains and connectors. It cancelled only a side job, and then attended the next leg.

**Cause.** `run` knew one generation of jobs at a time, and each had its own queue of signals.

**Fix.** One queue and one request to stop last for the whole run. `chains.cancel_chains` cancels until the coordinator lists no further descendant.

**Test.** `test_stopping_run_ends_the_whole_chain` in `tests/end_to_end/test_fetching_chains.py`.
