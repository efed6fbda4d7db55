# Upgrades and the success check

- `tests/known_issues/test_steps.py`, `test_a_script_that_traces_with_no_prompt_may_echo_the_text`: its script now passes, and has moved to `tests/pilot/test_traces.py`. The test has a script that still fails.
- `tests/upgrade/test_applied.py` has gained a third site, which is down with a job on it. Its other checks are the same.

A model that did not write these changes found that the upgrade no longer covers two sites that are both up, and that the old `echo` script is now checked on hand-written output, which is slightly weaker.
