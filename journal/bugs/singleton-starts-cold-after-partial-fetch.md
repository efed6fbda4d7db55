# A `singleton` leg started cold after a fetch of the last leg's log

Found by a model testing chains and connectors. The second leg ended at day 30 and not 60, and completed.

**Cause.** A namesake counted as fetched if the record had any one file of it.

**Fix.** The receipts mark a job as had only once all of it has come, and `singleton` follows every other namesake. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_singleton_brings_what_a_fetch_has_not` in `tests/end_to_end/test_fetching_chains.py`, and `tests/client/test_marks.py`.
