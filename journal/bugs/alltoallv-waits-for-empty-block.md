# `MPI_Alltoallv` waits for a rank with which it trades nothing

What was left of [gather-waits-for-neighbour](gather-waits-for-neighbour.md), found by the model that fixed it. A program hung if one rank entered the
call only after another of its node had left it.

**Cause.** Bundles passed between the same ranks even when they were empty (`native/fabric/collectives/bundles.c`).

**Fix.** From level 3 an alltoallv uses no bundles. Small dense calls lose their lead: on 4 nodes of 6 ranks, bundles had brought them
[from stock's time to 0.3 or 0.4 of it](../collectives.md). [Relays that nobody waits for](../relays.md) have since taken their place.

**Not taken.** Bundling only after a call in which all traded with all would still hang the first sparse call after such a one. A relay cannot
hand its duty on either: the receivers behind it would still wait for it to enter.

**Test.** `tests/other_mpis/test_habits.py`, `empty_blocks`. Open MPI 4.1 hangs in it under its own launcher.
