# gather-waits-for-neighbour

Found by a model running the known bugs. A rank's `MPI_Gatherv` waited for another rank of its node.

**Cause.** One rank of each node bundled its node's blocks.

**Fix.** From level 2, gatherv and scatterv use no bundles, so a rank waits only for the root, as in the libraries. Small calls lost their lead over stock, until [relays that nobody waits for](../relays.md). Letting the relay return and pass the blocks on later would hold the root until the relay next calls MPI. The other collectives still wait along Towline's trees, as the standard allows: each library has its own, which change with the size and the nodes.

**Test.** `tests/other_mpis/test_habits.py`, `in_turn`.
