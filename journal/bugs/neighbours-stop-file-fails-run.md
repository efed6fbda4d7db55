# A stop file in another folder failed a sound `run`

The tester of the journal's leads made `other-experiment/STOP` while a job tested for `./STOP`.

**Cause.** A job recorded only the last name of a vain look.

**Fix.** It records the whole path: see [stale-versions](../stale-versions.md). Restored processes of earlier releases are still judged by last names.

**Test.** `test_run_fails_only_if_the_job_has_looked_for_such_a_file` in `tests/cli/test_late_inputs.py`.
