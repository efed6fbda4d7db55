# `fetch` took a side job for the next leg

**Fixed.** A model testing the clients found it. If the legs' post-processing submitted a job of its own, `fetch` gave that job's files, which lack the last year. With legs named by their year, `fetch -f` ended after the first.

**Cause.** The next leg was the job that had submitted another, before the namesake. A leg that runs, has failed or is the last has submitted nothing, so the answer changed as jobs ran.

**Fix.** [The coordinator records how like its submitter each job is](../chain-places.md). `fetch -f` waits while any job of the chain has yet to end.

**Tests.** `test_a_side_job_that_submits_another_is_not_the_next_leg` in `tests/coordinator/test_chain_places.py`, and `test_a_followed_chain_ends_as_its_last_leg_has_left_it` in `tests/end_to_end/test_whole_chains.py`.
