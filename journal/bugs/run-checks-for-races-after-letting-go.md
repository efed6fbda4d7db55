# `run` used the deployment after its files were back

Found by CI.

**Cause.** The new check for races within a chain came after the last files were written and the work was let go. A deployment that was lost just then would have failed a finished run.

**Fix.** The check comes before the last jobs' files are written. If the stores cannot answer it, that is said, the files still come back, and the exit status is 1.

**Test.** `test_run_needs_no_coordinator_once_the_files_are_back` in `tests/cli/test_run.py`.
