# A `singleton` leg found the cold-start flag that the fetched leg had removed

Found by a model reviewing the design of chains. The second leg ended at day 30 and not 60, and completed.

**Cause.** A fetched namesake was not followed, but `fetch` removes no files.

**Fix.** A mark says whether the removals have come too. A namesake without them is still followed, for those alone. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_singleton_brings_what_a_fetch_has_not` in `tests/end_to_end/test_fetching_chains.py`.
