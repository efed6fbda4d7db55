# finalize-hook-deadlocks

Found by a model testing messages and MPI. A rank that sent from its delete callback on `MPI_COMM_SELF` never got there.

**Cause.** Towline's barrier came before the library's `MPI_Finalize`, and so before the callbacks.

**Fix.** From level 2 the barrier is in a callback of Towline's own, which is set first and so runs last. Under MPICH it is on `MPI_COMM_WORLD`, whose callbacks come later still. MPICH ends its progress tasks before any callback, so from then on the provider advances non-blocking collectives.

**Test.** `tests/other_mpis/test_habits.py`, `self_hook` and `world_hook`.
