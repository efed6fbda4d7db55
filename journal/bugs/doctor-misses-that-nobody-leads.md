# From a site's home, `doctor` passed while no coordinator led

Found by a model reading the operator's tools.

**Cause.** Only a person's credential asked the leader anything. With a daemon's, a replica that answered a handshake was enough.

**Fix.** It asks with the agent's credential, by an empty `SaveWork`, and fails if the replicas say that none leads. A coordinator of an earlier release hangs up
on that message, which is no finding.

**Test.** `tests/site/test_doctor.py`, `test_a_sites_own_home_is_told_whether_a_coordinator_leads`.
