# `MPI_Alltoallv` waits for a rank with which it trades nothing

What is left of [gather-waits-for-neighbour](gather-waits-for-neighbour.md), found by the model that fixed it.

**Open.** Bundles pass between the same ranks even when they are empty (`native/fabric/collectives/bundles.c`). The standard allows the wait.

**Test.** `tests/known_issues/test_programs.py`.
