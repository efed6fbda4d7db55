# Each failover began the wait for an absent store afresh

Suspected by a model that tested the last release, and shown by the model that fixed it. Promise K12.

**How it showed.** With the real coordinator in the simulation, and an election every 5 patiences, the missing copies were never made.

**Cause.** Only the leader's memory had the time at which the storage went away.

**Fix.** The site's record has it, once the storage has been away for a lease. A new leader heeds it after a lease of its own without an answer, so a start of all daemons copies nothing.

**Test.** `tests/coordinator/test_promises.py`.
