# A fetch of a chain's last leg left out the earlier legs' rows

Found by a model testing chains and connectors. It called an untouched table edited, and the advised `--append` added only row 3.

**Cause.** The job's lines were taken to begin at the end of its inputs, which already had rows 1 and 2.

**Fix.** They begin at the first append that the directory has not had. The receipts note whose lines came along, so a later fetch of those legs adds none again. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_legs_that_are_fetched_at_random_leave_each_line_once` in `tests/end_to_end/test_fetching_chains.py`.
