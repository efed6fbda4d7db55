# A backup with no id disowned agents that came up late

Found by a model testing the operator's procedures. A backup from before the upgrade was restored, and the agents started over a lease after
the coordinator. It never halted, gave job ids out again, and refused every agent as another deployment's.

**Cause.** Records with no id drew one after a lease of silence, and then took any other id for a stranger's. A backup from before the first
job has no id either.

**Fix.** Such records draw no id until an agent has been heard. That alone fails if the first agent's disk was put back too, so they also
note the sites that had not been heard. Another id from one of those halts them. After `accept-loss` the records keep the id that the stores
know by then, and accept the other as well.

Waiting for every agent was simpler, but a deployment with one site down would have had no id, and so no guard against a foreign store.

**Test.** `test_a_backup_with_no_id_halts_however_late_the_agent_that_knows_better_comes` in `tests/coordinator/test_whose_records.py`.
