# `fetch` did not name a leg that failed before it started

**Fixed.** A model testing the clients found it. `fetch` gave the leg before, and printed the same as for a whole chain.

**Cause.** Its notes named only jobs that had completed or had yet to end.

**Fix.** It names each job of the chain that has failed or been cancelled, and each later leg that has been removed. The exit status stays 0, as it is for a fetch of a failed job.

**Test.** `test_a_later_failure_is_named_by_each_command_and_counts_after_its_removal` in `tests/end_to_end/test_whole_chains.py`.
