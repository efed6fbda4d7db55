# Two jobs make an equal file, and the second reads `FAILED` if the first has been removed

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** Two jobs ran `cp template grid`. The first came back and was removed, and the second read `FAILED`.

**Cause.** A version that had left the stores equalled no other.

**Fix.** If the directory holds that version, it is compared there.

**Test.** `tests/client/test_rivals.py`: `test_a_removed_jobs_version_is_compared_where_it_has_come_back`.
