# A cut at a site that only hosts a store was dropped after one blip

Found by a model that checked a record of requests against the promises. The second store restarted for 7 s during the copy. The job then waited for as long as its work
had taken, and ran again from the start.

**Cause.** As for [a dead agent](dead-agent-drops-a-cut-in-a-sound-store.md): only an agent's greeting made a site reachable, so a copy from this one was never ordered again.

**Fix.** The same. The wait for a cut that is out of reach also counts from when its store last gave cuts. It counted from the agent's silence, which here is the start of the term.

**Test.** `test_a_cut_at_a_site_that_only_hosts_a_store_...` in `tests/scheduler/test_transfers.py`.
