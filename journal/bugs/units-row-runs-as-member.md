# A row of units ran as member 1

Found by a model testing the clients. `m2/s,1` below the header ran, and moved every member up by one. So did a last row `mean,45`, and an empty cell
`""` in a table of one column was dropped.

**Cause.** Only a row with no number at all was suspected, and only among three or more.

**Fix.** Columns are judged too: text at the top or the bottom of a column of numbers is refused, unless the table has a `member` column. The first
version refused any such text, and so turned away `auto, 1, 2`, which ran rightly before; an existing test with an odd last cell showed it. Words that
are settings (`auto`, `none`, `off` and the like) now pass, and so does a last cell that ends in a digit. Other words there still need that column. A row that is one empty cell is refused. A row of units that are all `1` cannot be told from a member.

**Test.** `tests/client/test_job_files.py`, `test_a_doubtful_table_is_refused_with_its_line`.
