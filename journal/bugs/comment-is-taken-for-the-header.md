# A `#` comment above a table was taken for its header

Found by a model testing the clients.

**Cause.** A `#` line was a comment only if it was narrower than the last row, which might be a comment too.

**Fix.** The width is that of the last row with no `#`. If the line and the next could both be the header, the columns that the job's words and text files name
decide. With no such sign the table is refused.

**Not chosen.** Always passing over a `#` line. NumPy writes the header that way, and a first row of words would then be taken for it.

**Test.** `tests/client/test_job_files.py`, `test_a_comment_above_a_table_is_told_from_its_header` and the next.
