# A row of empty cells in the middle of a table is dropped, and each later member silently gets the next row's values

**Found by** the tester of the command line and the Python API. The user clears one row in a spreadsheet, which saves it as a line of commas. There are two members, and member 2 has the third row's values. With `members/{member}` as the input, values and directories no longer match.

**Cause.** client/table.py, `_rows`, drops each row with no value, wherever it is.

**Fix.** Without a `member` column, a row of delimiters above another row is refused. So is a blank line in a table of one column, unless every row has one above it.

Keeping the row as a member with empty cells was considered. A spacer row would then renumber tables that run rightly today, and in silence.

**Test.** `tests/client/test_job_files.py`, `test_no_row_is_dropped_or_misread_in_silence`.

**For users.** Members after a cleared row of a table got the next row's values.
