# A repeat of a `csh` job under its key is refused once a folder above its directory has changed

Found by a model testing the system.

**Cause.** `csh` calls `stat` on its directory and each folder above it, to learn whether one is the home. A key counts the times of each folder that its job has examined.

**Fix.** `native/image/dates.c` leaves out a `stat` that `csh` itself makes on the folder above that of its last one.

**Failed tries.** Leaving out the times of all folders above broke the promise for a job that prints `date -r ..`. Leaving out the submitter's `$TMPDIR`, as `/tmp` already was, mended only that folder.

**Cost.** If a `csh` script takes the time of a folder and then of its parent with its own `-M`, the second does not count. A job that ran under an earlier release keeps its record.

**Test.** `test_the_folders_that_csh_passes_in_search_of_the_home_may_change` in `tests/cli/test_keys_and_times.py`.
