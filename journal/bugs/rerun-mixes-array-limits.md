# One `rerun` of members of two arrays gave both the first one's `%N`

Found by a model that checked a record against the promises. Three members of a `%1` array ran at once. Reruns also ran beside their own array, beyond its limit.

**Cause.** An array was the jobs of one submission, and a rerun is one new submission.

**Fix.** A rerun records the submission that it goes back to, and takes its turn in that array's line. Reruns that an earlier release made have no such
record, and are told apart by their limits.

**Test.** `test_reruns_keep_to_the_limits_of_their_own_arrays` in `tests/cli/test_control.py`.
