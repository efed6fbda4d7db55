# `usage` billed a job for the time in which the deployment was down

Found by a model testing the core from outside. 7 s of running were billed as 87 s.

**Cause.** An incarnation was charged until the coordinator retired it.

**Fix.** It is charged until its last pilot's end. That is the time that the agent gives. If the agent was down too, and the new leader never hears of
the pilot alive, it is a lease after the last commit. That errs in the user's favour.

**Tried.** A pilot first counted as seen at the first news that called it running. But a restarted agent says that from memory, which the simulated
test showed. It must now stay running for a lease. Charging each node to its own pilot's end was dropped, since the bill then differed from the
timeline.

**Test.** `tests/coordinator/test_pilot_accounts.py`.
