# Under `run --output`, a side job's old restart file overwrote the last leg's

Found by a model testing chains and connectors. `run` exited 0, and no other copy was left.

**Cause.** Each job of the chain was written whole to the same folder.

**Fix.** Only the first is. A later job brings the difference between a copy of its inputs and a copy of its output, in the order of the jobs' ends. Updating as for the submitted directory was rejected by reading: it keeps the text of links, which then dangle in a copy.

**Test.** `test_run_applies_each_jobs_changes_in_the_order_of_the_dependencies` in `tests/end_to_end/test_fetching_chains.py`.
