# A replaced host came back and cancelled every pilot of its site

Found by a model testing the operator's tools. The old agent knew only the old coordinator's address, so nobody told it that it was replaced.

**Cause.** An agent ended, and cancelled, a pilot whose proxies it did not hear, even with no coordinator. Its successor's pilots look just so.

**Fix.** Silence ends a pilot only while the agent has had the site's lease for a whole `lease_s`. A lease alone would not do: a replaced agent
gets one for a moment when its successor restarts, and its timers would be long overdue. Ends that have proof, such as the queue's word, need no lease.

**Cost.** While a site is cut off, a pilot that hangs keeps its nodes until the link is back.

**Test.** `test_an_agent_that_no_coordinator_leases_to_...` in `tests/site/test_pilots.py`.
