# An open NetCDF-4 history kept every restart set from counting

Found by a model that tried to break the fixes. The fix of [mixed-set-in-shared-file](mixed-set-in-shared-file.md) had brought it in.

**Cause.** HDF5 writes some places once more than others, and a file that nobody had closed was blamed on a rank with no marker.

**Fix.** A file is shared only if such a rank has closed it, or two nodes have written it. If every rank's part leads, the first bytes are a header and no part. A shared file that stays open on one node is therefore not checked.

**Test.** `tests/files/test_restart_sets.py`, `test_nor_is_an_open_history_...`.
