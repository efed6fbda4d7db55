# A monitor that was left running failed a finished job at `--max-time`

Found by a model that tried to break the fix of [redirected-background-step-is-killed](redirected-background-step-is-killed.md), whose file has the design.

**Cause.** That fix's wait for the monitor counted as the job's time, so the job failed and `after` never ran.

**First fix.** A job with `--max-time` did not wait, and its `reason` named what was killed.

**Now** it [waits](../background-processes.md), and the lead tells the coordinator to leave that time out.

**Test.** `tests/cli/test_linger.py`.
