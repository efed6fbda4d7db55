# A set of two steps counted if the ranks shared one restart file

Found by a model that tried to break the fix of [mixed-restart-set-counts](mixed-restart-set-counts.md). The job completed with `0:10 1:13`.

**Cause.** Versions were counted for whole files, and a write at an offset began none.

**Fix.** Each node also counts the writes that begin at each of a file's first 1,024 places. A set is passed over if one place has been written once for
each set and another once more. The first byte never counts as ahead, since headers are written again. Counting by rank was dropped: a change does not
say which rank made it.

**Test.** `tests/files/test_restart_sets.py`, `test_so_is_one_whose_shared_file_has_a_part_from_the_next`.

**Later.** A file that stayed open on one node was not known to be shared, since only closing named a rank. Each look now also finds the ranks that have it
open. Counts are kept by byte, because neighbouring ranks' writes may come joined. The test is `test_so_is_one_whose_shared_file_stays_open_on_one_node`.
What remains is [rank-ahead-passes-for-early-start](rank-ahead-passes-for-early-start.md).
