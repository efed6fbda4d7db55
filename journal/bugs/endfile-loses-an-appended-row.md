# Fortran members append to one table and then run `endfile`, and an equal row is lost in silence

**Fixed.** `test_fortran_appends_only_from_that_open_on_and_may_end_with_endfile` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: W8
Trigger: Two members each open an existing `table` with `position='append'`, write a row, and run `endfile`.
Expected: Both complete, and the table has both rows.
Got: With equal rows both read `COMPLETED`, and the table has one. With different rows the second reads `FAILED`, and the first's row is in `table.yours`.
Cause: `endfile` calls `ftruncate` at the file's own length. It seems that this resize undoes the append that `pilot/files/replica/replica.py` has marked, so each member has rewritten the file, and equal versions pass.
Repeats: 2 of 2. Release 1d6c495b fails the case too.
Control: Without `endfile`, both rows are kept.
Made by: no fix; 59b3d785 misses this shape
Found by: a model testing the newest fixes

**Fix.** In a file that Fortran has opened at its end, a truncation to the present size is an append of no bytes. The finder's guess at the cause was right.

**For users.** Equal rows that unordered Fortran members appended to one table could be lost.
