# collective-waits-for-neighbour

**Open.** What is left of [alltoallv-waits-for-empty-block](alltoallv-waits-for-empty-block.md), found by the model that fixed it. A rank that gets a
broadcast through another rank of its node waits for that rank to enter the call. A program that has that rank wait for the first one hangs.

**Cause.** Broadcast, reduce, gather and scatter go along Towline's trees. The standard allows any collective to wait for all ranks.

**Why no fix is possible.** There is no one order of waits to copy. The test's program ends under Open MPI 4.1's launcher, and hangs under those of MPICH
4.0 and 5.0, all on one node. Only sending every block straight between the root and each rank would wait for less than every library. A broadcast
would then cross to a site once for each rank there.

**Test.** `tests/known_issues/test_programs.py`.
