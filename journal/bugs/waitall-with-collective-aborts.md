# waitall-with-collective-aborts

Found by a model testing messages and MPI. `MPI_Waitall` on a null request and an unfinished `MPI_Iallreduce` failed an assertion.

**Cause.** Towline's requests are generalized ones, and MPICH asserts in that case that those have ended.

**Fix.** For such an array the wrapper calls `MPI_Testall` until it is done. The first try was `MPIX_Grequest_start` with a function to wait with. That also demands a function to poll with, which `MPI_Testall` would call once for each request.

**Test.** `tests/other_mpis/test_habits.py`, `null_requests`.
