# A header that began with `#` was dropped if a comment stood below it

Found by a model that tried to break the fix of [comment-is-taken-for-the-header](comment-is-taken-for-the-header.md).

**Cause.** Each `#` line was compared only with the next, and one above another counted as a comment.

**Fix.** All the lines at the top that could be the header are weighed together.

**Test.** `tests/client/test_job_files.py`, `test_a_header_that_begins_with_a_hash_...`.
