# Nodes could not save a job that wrote a file after its lease had run out

**Found by** a model testing the core. A pilot was preempted during an outage of the coordinator, and its job began again with no word of a save.

**Cause.** A change to a file waited for the lease inside the section that defers cuts, so that thread could never be parked.

**Fix.** The attempt now ends with `NO_LEASE`, the wait follows `shim_leave`, and the next attempt tests the lease again. The existing `WAIT` was the first
idea, but a signal ends that with `EINTR`, which no write to a regular file may return. The waits in `native/fabric/` were already outside such sections.

**Tests.** `test_ranks_that_wait_for_a_lease_to_change_a_file_are_saved_too` in `tests/end_to_end/test_sick_nodes.py`.
