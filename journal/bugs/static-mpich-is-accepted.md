# static-mpich-is-accepted

Found by a model following earlier testers' leads. A program with `libmpich.a` linked in died of an assertion.

**Cause.** It passed for a program without MPI.

**Fix.** One that needs no MPI library and holds MPICH's internal names is refused.

**Test.** `tests/programs/test_resolve.py`.
