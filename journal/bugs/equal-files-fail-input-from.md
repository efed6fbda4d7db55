# Equal files of two jobs were called different

Found by a model testing the clients. A job that took `*.txt` of all members failed over a `grid.txt` that was the same in each.

**Cause.** Files were compared by their extents, and small files share chunks with different neighbours.

**Fix.** The coordinator reads and compares the ranges whose extents differ, if the sizes agree.

**Test.** `test_a_filled_template_stays_and_equal_files_...` in `tests/cli/test_needs.py`.
