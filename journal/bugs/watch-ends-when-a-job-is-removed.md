# `status --watch` of several jobs exits 1 as soon as one that has completed is removed

**Found by** the tester of the command line and the Python API. The user watches an array, and fetches and removes the members that have completed. "towline: you have no job 1", exit 1.

**Cause.** cli/inspect.py:50 asks for all the jobs again without `missing_ok`.

**Fix.** The watch asks only for the jobs that have not ended, in the way that `wait` does.

**Test.** `tests/cli/test_control.py`, `test_a_watch_and_a_run_tell_the_truth_about_a_removed_member`.
