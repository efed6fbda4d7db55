# A scatter into a larger room aborts, and so does an alltoall whose ranks send different sizes

What is left of [allgather-with-room-aborts](allgather-with-room-aborts.md), found by a model checking that fix. Both break the standard.

| With spare room, on four ranks | MPICH 4.0 | Intel MPI | Open MPI 4.1 |
|---|---|---|---|
| Scatter | Crashes | Right | Wrong data |
| Alltoall, a size for each rank | Right | Right | Error |
| Gather, a size for each rank | Error | Wrong data | Wrong data |

**Open.** Towline reports all three as truncated. It passes blocks on in bundles, and a rank that does so knows only its own sizes.

**Tried.** Accepting what is short. The scatter was right on one node, but on two a rank got its neighbour's block in silence, and the alltoall gave garbage.
Left to MPICH 5.0.2, the alltoall is right and the scatter hangs. Sending every block straight would cost all right programs their bundles.

**Test.** `tests/known_issues/test_programs.py`.
