# Under Open MPI, a short `MPI_Ibcast` into a large buffer hangs

What is left of [open-mpi-short-broadcast-aborts](open-mpi-short-broadcast-aborts.md), found by the model that fixed it.

**Open.** Each rank makes its plan from its own count (`plan_broadcast` in `native/fabric/collectives/levels.c`). The standard demands equal amounts.

**Test.** `tests/known_issues/test_programs.py`.
