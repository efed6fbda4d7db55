# Some lines of a random test of collectives differed from Intel MPI's

A model once saw 15 of 7,500 lines differ between Towline and Intel's own launcher, and did not keep its program. A wrong collective would be a wrong answer, so the test was
written again.

**Method.** Each rank makes 1,500 random calls of 16 collectives, on four communicators, with 14 types, 12 operations and up to 9,000 elements, in place or not. It prints a hash
of its whole result for each. Half of the calls on reals use small whole numbers, whose sums and products are exact in any order. Intel MPI 2021.19, on one machine.

| Ranks | Lines | Lines that differ |
|---|---|---|
| 4 | 6,000 | 0 |
| 5, three seeds | 7,500 each | 0, 1 and 7 |
| 6 | 9,000 | 3 |
| 7 | 10,500 | 6 |

**Result.** All 17 lines are an `MPI_Reduce` or `MPI_Allreduce` with `MPI_SUM` or `MPI_PROD`, on reals that are not exact, and with a number of ranks that is no power of two.
No call on integers, on exact reals or without arithmetic differed. So the two libraries combine the operands in another order, which the standard allows and the promises state.
One allreduce on five ranks gives five lines, so three such calls would give the 15. That the lost program met just this cannot be proved.

**Wrong guesses.** The undefined result of `MPI_Exscan` on the first rank, the padding of `MPI_DOUBLE_INT`, overflow in sums of bytes, and logical operations on one rank. The test
covers each, and none differed.
