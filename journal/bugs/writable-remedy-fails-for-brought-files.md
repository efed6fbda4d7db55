# A brought Julia failed the job, and the remedy changed nothing

Found by a model testing real applications. Julia touches each compiled package that it loads, and ignores a refusal.

**Cause.** `TOWLINE_WRITABLE` was compared with the path of the node's copy. And that copy is shared between jobs, so it could not be changed anyway.

**Fix.** Below a directory that the job names, a change to a brought file fails as on a read-only disk, and the job goes on and says so. The refusal says that the file went
with the job. Julia's `compiled/vN.N` counts as a cache, so it needs no option.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_change_to_a_brought_file_is_refused_with_a_remedy_that_works`.
