# A fetch of a chain's last job left an earlier job's change out

Found by a model testing chains and connectors. `restart` of day 0 lay beside results of day 30.

**Cause.** The fetch took the job's inputs for what the directory held, but they were the submitter's output.

**Fix.** `fetching/inherited.py` takes each path of the inputs back to the last version that the directory has had. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_a_fetch_of_the_last_leg_brings_the_earlier_legs_changes_beside_the_users` in `tests/end_to_end/test_fetching_chains.py`.
