# `run` kept files that a follower had removed, and set aside those that it rewrote

Found by a model testing chains and connectors. Three legs with `afterok` left three restart files and two `step.yours`.

**Cause.** A file that a job got from another never counted as one that the directory held, though `run` had just written it.

**Fix.** It counts as held if the directory has had its writers. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_run_applies_each_jobs_changes_in_the_order_of_the_dependencies` in `tests/end_to_end/test_fetching_chains.py`.
