# A replaced agent woke up and cancelled healthy pilots

Found by a model testing the operator's tools. The old and the new agent took the site from each other five times a second. The old one
heard from no proxy, and cancelled their pilots.

**Cause.** Both have one credential, and the site went to whichever had said hello last.

**Fix.** The hello states the agent's address. One that the coordinator's file lacks is refused while a listed agent is within reach, and
then stands by and forgets what it had concluded. Refusing it always would stop a site during a rolling edit, in which the coordinator's
file is the last to change. Once such an agent has greeted, each agent of that site assumes that the other holds a lease, as with a standby.

**Test.** `test_an_agent_whose_address_is_not_listed_...` and `test_a_replaced_agent_that_wakes_...` in
`tests/coordinator/test_whose_records.py`.
