# A submission just after a restore got a used id

Found by a model following up leads on the coordinator, the stores and the operator's procedures. A `submit` that was waiting for the
daemons was answered before the first agent's hello brought the evidence.

**Cause.** Until the agents had spoken, only leases were held back.

**Fix.** Requests about jobs wait too. The obvious rule, to wait for every agent, would stall each failover at a dead site for a lease, so
[one agent with a live lease is enough](../whose-records.md). The wait is counted from when the term is proven, since the other sites may be
started minutes later.

**Cost.** After a restart of everything with one site's agent missing, users wait `lease_s`.

**Test.** `test_a_backup_that_lacks_a_waiting_job_...` and `test_a_silent_site_holds_users_up_...` in
`tests/coordinator/test_whose_records.py`.
