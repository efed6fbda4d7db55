# open-mpi-send-stalls-collective

Found by a model testing messages and MPI. An `MPI_Iallreduce` stood still while its rank was in `MPI_Send`.

**Cause.** Over libfabric, Open MPI's blocking send polls the provider and never calls `opal_progress`.

**Fix.** After 64 polls with no turn of `opal_progress`, the provider calls it. Replacing sends by `MPI_Isend` and `MPI_Wait` would have missed the sends inside Open MPI's own collectives. Doing so only while one of Towline's calls is under way would have missed Open MPI's `MPI_Iscan`.

**Test.** `tests/other_mpis/test_habits.py`, `sends`.
