# Members in Fortran append to one file with `position='append'`, and all but the first read `FAILED`

**Open.** `tests/known_issues/cases/fortran-appenders-fail-as-rivals/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: W8
Trigger: Three members, submitted through the stand-in for `sbatch`, each open `table` with `position='append'` and write a row. The file may be new, or exist before.
Expected: All complete, and the table has three rows.
Got: Two are `FAILED`: "which another job or program also wrote after its submission". The table has the last row, and the others are in `table.yours` and `table.yours1`.
Cause: gfortran opens the file with `O_RDWR|O_CREAT`, and writes at its end. Only a write with `O_APPEND` counts as an append (`Wrote.appended` in `pilot/files/replica/changes.py`), so each member seems to have rewritten the file.
Repeats: 2 of 2
Control: All complete if the shell appends what the program prints, with `>>`.
Avoid: Let each member write a file of its own, and append that with `cat >>`.
Made by: no fix
Found by: a model testing what the fixes left
