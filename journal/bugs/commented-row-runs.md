# A row commented out as `#100000,4` ran

Found by a model auditing earlier findings. It became a member with the value `#100000`.

**Cause.** Any `#` and six hex digits passed as a colour.

**Fix.** It is a colour only if the whole column is, and not all of it reads as numbers. Otherwise the row is refused like any comment.

**Tried and rejected.** Asking for a letter in the cell: `#abc123` in a column of run labels is a comment too.

**Test.** `tests/client/test_job_files.py`, `test_a_doubtful_table_is_refused_with_its_line`.
