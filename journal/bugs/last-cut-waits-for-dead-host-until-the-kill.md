# A last cut waited for a vanished store host until its pilot was killed

**Fixed.** Found by a model testing storms. One of two store hosts vanished a few seconds before three members' last cuts, each of under a second, and all three were killed unsaved.

**Cause.** A cut's calls failed only after half a lease, which is as long as the margin before the kill. Four of them waited so: a write's first request, for which there was no pace to call it late by; a pack's hand-over;
the check of reused chunks, which then failed the whole cut; and the lead's reading of its nodes' manifests. So did the coordinator's request to confirm a root.

**Fix.** The watch that repeats a request once its server is hung now also does so once it is quiet. A parked cut that needs something of such a server is taken again at once, and writes only what is missing.
[refusing-servers.md](../refusing-servers.md) has the design.

**What did not work.** With the repeated writes alone the case still failed, since its members reuse chunks of their first checkpoint. A second capture within one parking hung: a parked process tells the address of its report only once.

**Left as it is.** A job's output still waits half a lease, once, to learn whether all servers answer. A wrong verdict there would have terabytes read again.

**Tests.** The first four of `tests/store/test_refusing_servers.py`, `test_a_parked_cut_is_stored_without_a_host_that_vanishes_and_waits_for_no_time_out` in the simulation, and `tests/pilot/test_second_tries.py` with real ranks.
