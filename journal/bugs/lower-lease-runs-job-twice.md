# Lowering `lease_s` site by site let a job run twice at once

Found by a model following up leads on the coordinator, the stores and the operator's procedures. With 60 lowered to 5, epoch 2 started 5 s
after an agent's restart, beside the ranks of a proxy that had not found the new agent.

**Cause.** A new agent assumed that its predecessor's leases had the length in its own file. They have the length that the coordinator gave.

**Fix.** The Welcome states the longest lease that may be outstanding, and the agent stays blind for that long, or for the length of any
lease that it is given. Saving the length on the agent's disk would not cover an empty disk.

**Test.** `test_a_restarted_agent_assumes_the_longest_lease_...` in `tests/site/test_leases.py`.
