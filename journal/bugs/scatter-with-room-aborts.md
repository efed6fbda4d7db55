# A scatter into a larger room aborts, and so does an alltoall whose ranks send different sizes

What is left of [allgather-with-room-aborts](allgather-with-room-aborts.md), found by a model checking that fix. Both break the standard.

| With spare room, on four ranks | MPICH 4.0 | Intel MPI | Open MPI 4.1 |
|---|---|---|---|
| Scatter | Crashes | Right | Wrong data |
| Alltoall, a size for each rank | Right | Right | Error |
| Gather, a size for each rank | Error | Wrong data | Wrong data |

**Fixed for `MPI_Scatter` under Intel MPI.** The root first broadcasts the size of its blocks, and waits for nobody in between. With four ranks on one loaded node, a root that changes at each call and blocks of 32 bytes,
a call takes 0.96 to 1.10 µs. The same program built with MPICH, which has no such broadcast, takes 0.42 to 0.64 µs.

**Open** for the other two, and for `MPI_Iscatter`, whose request has only one plan. An alltoall would first need an allreduce, which would double the latency of small ones in every right program.
Towline reports these as truncated. It passes blocks on in bundles, and a rank that does so knows only its own sizes.

**Tried.** Accepting what is short. The scatter was right on one node, but on two a rank got its neighbour's block in silence, and the alltoall gave garbage.
Left to MPICH 5.0.2, the alltoall is right and the scatter hangs. Sending every block straight would cost all right programs their bundles.

**Tests.** `tests/known_issues/test_programs.py`, and `short_scatters` in `tests/other_mpis/test_habits.py`.

With Intel MPI, a scatter of zero items into a larger room also still aborts. What Intel's own launcher does with it was not checked.
