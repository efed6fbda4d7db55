# A cut that the nodes took by themselves was forgotten when their site's daemons restarted

**Found by** a model testing the journal's leads. The job began again, though its cut lay on the store's disk.

**Cause.** The agent and the store servers kept the cut's report only in memory.

**Fix.** A server writes the report to its index before it answers, and keeps it until a day after a leader was first told of it. That day used to count from
the report's arrival, so a longer outage lost it too. Two other shapes turned up: with the site's own store full or down, the cut failed or waited there, and
the report was offered to no other site. Both now go to the nearest site that takes them.

**Tests.** `test_their_cut_outlasts_a_restart_of_the_sites_daemons` and the test before it, in `tests/coordinator/test_unasked_cuts.py`.
