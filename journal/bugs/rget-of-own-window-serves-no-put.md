# rget-of-own-window-serves-no-put

Found by a model testing the fixes to MPI. A loop of `MPI_Rget` and `MPI_Wait` on a rank's own window never saw another rank's put.

**Cause.** Such a request is complete from the start, so neither call polls.

**Fix.** Under MPICH, `MPI_Rget` of the rank's own window polls. Under Open MPI the thread of
[put-never-reaches-spinning-target](put-never-reaches-spinning-target.md) serves every access.

**Test.** `tests/other_mpis/test_transfers.py`, the part `watches` of `programs/transfers.c`.
