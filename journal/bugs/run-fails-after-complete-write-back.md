# `run` failed after all its files were back

Found by a model following earlier testers' leads. With the coordinators frozen during the write-back, `run` wrote 3,000 files and exited 1 with "no
coordinator answers".

**Cause.** It asked for the jobs' states once more, only to choose its exit status.

**Fix.** The status comes from the states that the wait has already seen. For that the wait now ends only when the watch of the jobs has ended too,
where it used to end with the output.

**Test.** `tests/cli/test_run.py`, `test_run_needs_no_coordinator_once_the_files_are_back`.
