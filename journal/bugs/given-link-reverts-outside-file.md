# `--input-from 'ID:*'` put the old version of a linked file over the user's

Found by a model that tried to break the fixes. The fix of [continued-run-loses-its-links](continued-run-loses-its-links.md) had brought it in.

**Cause.** The other job's copy went behind the shared link even if that job had only read it.

**Fix.** It goes there only if it differs from what that job was submitted with.

**Test.** `tests/cli/test_needs.py`, `test_a_linked_file_that_the_other_job_only_read_...`.
