# A monitor that was left running failed a finished job at `--max-time`

Found by a model that tried to break the fix of [redirected-background-step-is-killed](redirected-background-step-is-killed.md), whose file has the design.

**Cause.** That fix's wait for the monitor counted as the job's time, so the job failed and `after` never ran.

**Fix.** A job with `--max-time` does not wait. Its `reason` names what was killed.

**Test.** `tests/image/test_scripts.py`, `test_a_monitor_is_only_named_...`.
