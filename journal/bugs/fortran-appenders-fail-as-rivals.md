# Members in Fortran append to one file with `position='append'`, and all but the first read `FAILED`

Found by a model testing what the fixes left.

**How it showed.** Three members each opened `table` with `position='append'`. Two read `FAILED`, and their rows were in `table.yours` and `table.yours1`.

**Cause.** gfortran uses no `O_APPEND`, so each member seemed to have rewritten the file.

**Fix.** `native/files/fortran.c` sees the `open` statement. In a batch script's job, a write at the end of a file that was opened so counts as an append.

**Other options.** Counting every write at a file's end would join two members' whole outputs of one name, since a new file gets the same calls either way.

**Cost.** Each `open` statement takes three look-ups of a symbol. Members still fail, with that reason, under another compiler or a static runtime, and if one keeps the file open through a move on another node than its first.

**Test.** `test_fortran_appends_to_an_old_table_and_a_new_one` in `tests/end_to_end/test_no_rivals.py`.
