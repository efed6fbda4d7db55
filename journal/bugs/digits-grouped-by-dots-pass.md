# A table with digits grouped by dots is accepted, so a member with 2.000.000 steps runs 2

**Found by** the tester of the command line and the Python API. A table with semicolons, from a German spreadsheet, has `1.500` and `2.000.000`. All members complete. The program read 1.5 and 2.

**Cause.** client/table.py, `_MISREAD`, knows groups by commas, spaces and apostrophes, and dots only before a decimal comma.

**Fix.** Two or more groups after dots are refused, if the column holds nothing else but numbers. A column of IPv4 addresses is taken.

**Left.** `1.500` cannot be told from one and a half. Refusing it in tables with semicolons was considered, but Swiss spreadsheets write decimals just so.

**Test.** `tests/client/test_job_files.py`, `test_no_row_is_dropped_or_misread_in_silence`.

**For users.** Check tables for numbers such as `2.000.000`, which a program read as 2.
