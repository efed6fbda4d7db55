# A logical `MPI_Accumulate` of a real type aborts

What is left of [logical-or-of-integers-aborts](logical-or-of-integers-aborts.md), found by the model that fixed it.

**Open.** MPICH 5 asserts on the pair, and an accumulate takes no user's operation that could stand in. The standard does not define the pair.

**Test.** `tests/known_issues/test_programs.py`.
