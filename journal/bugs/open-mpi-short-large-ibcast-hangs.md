# Under Open MPI, a short `MPI_Ibcast` into a large buffer hangs

What was left of [open-mpi-short-broadcast-aborts](open-mpi-short-broadcast-aborts.md), found by the model that fixed it.

**Cause.** Each rank makes its plan from its own count, and slices a broadcast from 32 KB on. A root that sent less made another plan than the rest.

**Fix.** From level 3, the `MPI_Ibcast` of a program built with Open MPI or Intel MPI is never sliced, so no length changes its plan. Each byte still
crosses to a site once. A large one is slower, since a rank passes it on only when it has all of it.

**Not taken.** Sending the length first, as the blocking call does. The second plan would be made after later calls had begun, and these may change
the communicator's layout at another moment on each rank.

**Test.** `tests/other_mpis/test_habits.py`, `short_broadcasts`.
