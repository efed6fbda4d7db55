# `scancel -n` missed the running leg of a chain

Found by a model testing chains and connectors. It exited 0, and the leg ran on.

**Cause.** A job that a job had submitted entered the ledger only when a poll ended its submitter.

**Fix.** Every command first adopts such jobs (`workflows/adopting.py`), and `scancel` repeats until none that it means is left.

**Test.** `test_scancel_reaches_a_leg_that_no_poll_has_seen` in `tests/end_to_end/test_fetching_chains.py`.
