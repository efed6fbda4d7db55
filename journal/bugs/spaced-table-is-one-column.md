# A table that spaces separate ran as one column

Found by a model that tried the leads about the clients. `dt visc` became the column `dt_visc`, so a script that read `TOWLINE_PARAMETER_DT` took its default in every member.

**Cause.** With no comma, semicolon or tab, any text passed as one column.

**Fix.** If the heading and every value have several words, the table is refused, unless the job names that one column.

**Tried and rejected.** Splitting at spaces: `Time step` and `10 min` are one column.

**Test.** `tests/client/test_job_files.py`, `test_a_table_that_spaces_separate_...`.
