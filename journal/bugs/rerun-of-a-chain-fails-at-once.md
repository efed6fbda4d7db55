# `rerun --failed A B` failed the new B at once, because the old A had failed

A lead from a model's reading, which repeated.

**Cause.** The spec was copied with the ids of the jobs that it needs.

**Fix.** Among jobs that are run again together, those ids become the new jobs'. A `{from}` in a directory keeps the old id, which the script may name.

**Test.** `test_jobs_that_are_run_again_together_wait_for_each_other` in `tests/cli/test_needs.py`.
