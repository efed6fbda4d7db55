# A negative number that is pasted into a table with an en dash is accepted, and the member runs with 0

**Found by** the tester of the command line and the Python API. A cell among numbers has U+2013 for its sign, as papers and word processors give it. All members complete, and the program read that value as 0.

**Cause.** client/table.py, `_MISREAD`, knows only U+2212, and client/placeholders.py, `_PLAIN`, takes any character above U+009F.

**Fix.** A cell is refused if it becomes a number once dashes, invisible characters, superscripts and typeset powers of ten are taken out. Unicode's categories replace the list of characters.

**Test.** `tests/client/test_job_files.py`, `test_no_row_is_dropped_or_misread_in_silence`.

**For users.** Check tables for numbers that were pasted from a paper, which a program read as 0.
