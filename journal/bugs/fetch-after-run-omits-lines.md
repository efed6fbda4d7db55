# A directory that was put back from its archive did not get the job's lines again

Found by a model that tried to break the fixes to fetching.

**Cause.** The ledger and the record were believed even for a file that was exactly as submitted.

**Fix.** Such a file has had nothing from any fetch. A file that is merely shorter is still believed to have had its lines, since the user may have
moved them away.

**Test.** `tests/client/test_appending.py`, `test_a_directory_that_is_put_back_...`.
