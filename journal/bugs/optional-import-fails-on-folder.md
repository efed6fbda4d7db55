# `import copy` failed a job that had a folder `org` beside its script

Found by a model that tried to break the fixes. The fix of [import-misses-folder-in-silence](import-misses-folder-in-silence.md) had brought it in.

**Cause.** The standard library tries modules of other platforms as it loads, and each miss made the job look at a folder of that name.

**Fix.** Those tries are left alone. For any other code the job still fails with the remedy, since at home that import would succeed.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_packages_of_any_name_...`.
