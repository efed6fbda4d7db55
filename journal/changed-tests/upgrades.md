# Upgrades and the success check

- `tests/known_issues/test_steps.py`, `test_a_script_that_traces_with_no_prompt_may_echo_the_text`: its script now passes, and has moved to `tests/pilot/test_traces.py`. The test has a script that still fails.
- `tests/upgrade/test_applied.py` has gained a third site, which is down with a job on it. Its other checks are the same.

A model that did not write these changes found that the upgrade no longer covers two sites that are both up, and that the old `echo` script is now checked on hand-written output, which is slightly weaker.

The former test with two sites was then run once from 1d6c495b, and twice more with the running job tied to each site. All three passed.

`test_it_is_also_needed_until_the_jobs_that_follow_those_have_ended` in `tests/coordinator/test_store_check.py` used followers that take no files, for which `apply` need not refuse. It makes the same checks with `--input-from` and with a script's dependency. A reader who did not write it found it as strict for followers that take files.
