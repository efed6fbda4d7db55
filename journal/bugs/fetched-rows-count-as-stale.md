# A job reads a table with all its rows, and is `FAILED` for a stale version because `fetch` had brought those rows

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** Two jobs' rows were fetched with no poll. A third job read both, and read `FAILED`.

**Cause.** Only a poll counted as bringing a job back.

**Fix.** A submission records which unended entries its directory has wholly had by the receipts. Those are not its rivals.

**Test.** `tests/end_to_end/test_no_rivals.py`: `test_rows_that_a_fetch_has_brought_are_not_stale`.
