# A set counted although a rank on another node had overwritten it

Found by a model following earlier testers' leads. The job resumed from markers of step 3 and two tiles of step 4.

**Cause.** Each node knew only its own ranks' shares, and only its own changes.

**Fix.** The note that a rank has finished its share now lists the share's files, so every node guards them. A node reports harm with the share's
number, and the lead disregards harm to an older share: the order to park can overtake the note, and each rewritten set would otherwise be passed over
now and then.

**Tried and rejected.** Passing other nodes' changes to the writer's node. They may not have arrived when the verdict is taken, and waiting for them
lengthens every pause.

**Test.** `tests/files/test_restart_sets.py`, `test_a_set_is_passed_over_if_a_rank_on_another_node_has_harmed_it`.
