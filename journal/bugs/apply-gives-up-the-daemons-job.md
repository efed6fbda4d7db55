# `apply` gave up the daemons' batch job

A model testing the tools for operators found it. An edit at a site with a busy queue stopped the whole service.

**Cause.** `apply` cancelled the running job, took a queued one for a restart, and restarted the coordinator, which waited for that site's store.

**Fix.** A successor is queued and takes over. No other running site restarts until it has. For an upgrade, the successor stands by before anything stops. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** The last tests of `tests/site/test_chain.py`, and `test_the_coordinator_runs_on_...` in `tests/install/test_apply.py`.
