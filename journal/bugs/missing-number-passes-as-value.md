# R's `NA` in a column of numbers reached the program, where `atof` makes it 0

A lead of a model testing the clients.

**Cause.** Only the top and the bottom of a column were searched for text.

**Fix.** Among numbers it is an empty cell, so it is refused where the job uses it.

**Test.** `tests/client/test_job_files.py`, `test_a_missing_number_is_an_empty_cell`.
