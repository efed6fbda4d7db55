# intel-collective-stalls-in-epoch

Found by a model following earlier testers' leads. An `MPI_Iallreduce` stood still while its rank was in `MPI_Win_start`.

**Cause.** MPICH's waits in one-sided calls poll the network and run no progress hooks, unless it has several channels or throttles its polling.

**Fix.** `MPIR_CVAR_CH4_PROGRESS_THROTTLE` is on, with a count that is never reached. Every 256th poll then runs the hooks, which also advances MPICH's own non-blocking collectives. Advancing from the provider would have covered only Towline's, and under MPICH's lock.

**Test.** `tests/other_mpis/test_habits.py`, `epochs`.
