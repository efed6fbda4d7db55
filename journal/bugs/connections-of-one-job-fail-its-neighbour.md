# connections-of-one-job-fail-its-neighbour

**Fixed.** Found by a model testing guards and limits. One user's connections between nodes took all of the proxy's descriptors. Another user's job met the error three times, and failed.

**Cause.** The relay kept a descriptor for each end with no limit.

**Fix.** A job draws on [the node's account](../node-accounts.md) for its connections, its parked processes, the files that a cut copies, and its buffers. The job that is furthest above
its share is stopped, with its counts. A `connect` that lacks a descriptor waits, and is never refused.

**Test.** `tests/pilot/test_node_descriptors.py`, and the neighbour in `test_descriptors_at_random.py`.
