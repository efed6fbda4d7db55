# Ranks were killed on a cut whose store host had already died

**Fixed.** A model testing storms found it. A host vanished halfway through a last cut. The node sent the rest elsewhere and reported the cut, and the ranks were killed with 78 s of notice left. The job waited 41 s and redid 40.

**Cause.** Nobody recorded which servers had taken a cut, and the ranks were stopped as soon as it was stored.

**Fix.** A stored cut names its servers. While the ranks live, the coordinator asks for the cut again as soon as the lead finds one of them hung or quiet, or a probe finds it absent or hung, even if the copy is still waiting for its turn. The ranks stay parked through each try.
A server that was absent before the cut was taken does not count, or one that only the leader cannot reach would have the job cut for ever.

The first version looked only for absent servers. A simulated storm with one fault then hung a holder's disk, which answers probes, and four parked members were never cut again.

Having each node probe its servers before it reports was rejected. A vanished host costs that the whole margin, and it fails a cut whose host only reboots.
Keeping the processes in one parking for both captures was written and dropped: a process tells its report's address only once, and a libfabric rank answers only once. So the next capture ends the last and parks them again at once.

**Tests.** `tests/coordinator/test_last_cuts.py`, `test_a_host_that_dies_while_the_ranks_live_costs_no_work`. `tests/scheduler/test_known_ends.py`, `test_parked_ranks_are_cut_again_as_they_stand_and_stay_parked_each_time`. `tests/pilot/test_lead_checkpoints.py`, `test_parked_ranks_are_not_let_go_before_a_second_try`.
