# A neighbourhood all-to-all gave the left and right halo the other way round

Found by a model testing programs, on a periodic dimension of two ranks, with MPICH 4.0 and Intel MPI.

**Cause.** Where one rank is a neighbour twice over, the order in which the library posts its receives decides which block takes which room.

| Library | Order | Known from |
|---|---|---|
| Intel MPI | Forward | Runs |
| MPICH up to 3.3 | Forward | Its source |
| 3.4 and 4.0 | Backward, but forward in the `v` and `w` forms | Its source, and runs of 4.0.2 |
| 4.1 to 5.0.1 | Backward | Its source |
| 5.0.2, which every rank runs | The standard's: in swapped pairs on a grid, and forward on a graph | Both |

So graphs with double edges differed too, and grids with two dimensions of one rank.

**Fix.** Submission asks the library for its release, and notes `JobSpec.neighbour_order`. `native/fabric/mpich/neighbours.c` lists the rooms anew, for
all 18 calls. That concerns only the receiver. A call with no double neighbour goes on as it was given. The version of the standard would not have done,
since MPICH 4.0 and 4.1 state the same.

**Test.** `tests/other_mpis/test_habits.py`, with `neighbours.c`.
