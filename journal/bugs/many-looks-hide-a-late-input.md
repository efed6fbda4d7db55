# Many vain looks hid a late input

The tester of the journal's leads had a job miss `obs.0`, and then look for 50,000 other files. `run` exited 0.

**Cause.** Looks went to a table of 4,096 slots, in which a newer name replaced an older one.

**Fix.** Each goes to the proxy through the log. None is dropped, and beyond a bound they are kept by their shapes: see [stale-versions](../stale-versions.md).

**Test.** `tests/cli/test_late_inputs.py` and `tests/store/test_looks.py`.

**For users.** Under `1d6c495b`, status 0 of `run` did not rule out a missed late file if the job looked for thousands of absent ones.
