# Rows whose `member` cell is a spreadsheet's error, such as `#REF!`, are silently left out of the array

**Found by** the tester of the command line and the Python API. The members are numbered by a formula, and a deleted row has turned those below it into `#REF!`. Exit 0, and two jobs for a table of four rows.

**Cause.** client/table.py, `_members`, skips each row that starts with `#` as a comment before `_values` looks for errors.

**Fix.** A first cell that is a spreadsheet's error is no comment. A lone line of hashes, or a word such as `#done!`, still is one.

**Test.** `tests/client/test_job_files.py`, `test_no_row_is_dropped_or_misread_in_silence`.

**For users.** Count the members of arrays whose `member` column was a formula.
