# A logical `MPI_Accumulate` of a real type aborts

What is left of [logical-or-of-integers-aborts](logical-or-of-integers-aborts.md), found by the model that fixed it.

**Open.** MPICH 5 asserts on the pair, and an accumulate takes no user's operation that could stand in. The standard does not define the pair.
Only `MPI_LXOR` differs: MPICH 4.0 aborts on `MPI_LAND` and `MPI_LOR` too. Seven integer, character and logical types gave MPICH 4.0's results with
all ten operations.

**Tried.** Two accumulates on the same bytes as integers: `MPI_LXOR`, which leaves 0 or 1, and a product with the bits of 1.0. That is right for one
origin. With three, their steps interleaved, and 848 of 1,000 results were wrong in silence. A lock around the two is not allowed between fences.

**Test.** `tests/known_issues/test_programs.py`.
