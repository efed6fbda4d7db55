# `--input-from` gave the old content of a linked file after `cp -p`

Found by a model testing the clients. The first job had replaced the file by one of the same size and time.

**Cause.** Size and time alone decided that the job had left it alone.

**Fix.** Its extents must be the input's too, both there and where a given file passes for the job's own (`store/tree_join.py`).

**Test.** `tests/cli/test_needs.py`, `test_one_that_it_replaced_by_another_of_that_size_and_time_is_taken`.
