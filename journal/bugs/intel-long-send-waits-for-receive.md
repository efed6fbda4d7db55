# A long send that Intel MPI buffers can still hang

What is left of [intel-long-sends-hang](intel-long-sends-hang.md), found by the model that fixed it. The receiver waits in another call, such as a barrier,
or the sender does, such as `MPI_Wait`, or the message needs over a quarter of the receiver's spare memory. The standard lets all these hang.

**Partly fixed.** In general a rank cannot tell such a deadlock from a late peer. But it can when the sender is held in `MPI_Send`, and its own call cannot end without that very sender: a barrier, an allreduce,
allgather or alltoall of a communicator that has it, a broadcast or scatter from it, a reduce or gather to this rank, or an `MPI_Recv` or `MPI_Send` that names it. After a second such a rank now buffers the message,
in up to half of its spare memory (`depend_on` in `native/fabric/transport/receiving.c`). It is not all, since the sender may only have left the same collective a second earlier, over a slow link.

**Still open.** A sender in `MPI_Wait`, whose offer left before anyone knew that it would block. A later frame could say so, but `MPI_Waitall` does not show the provider which sends it waits for. Also a receiver in
`MPI_Wait`, and a circle through a third rank that is not in `MPI_Send`.

**Tried.** Buffering in any wait of a second. A send before a barrier then ran, but [a right program ran out of memory](intel-long-buffer-runs-out-of-memory.md).

**Tests.** `tests/known_issues/test_programs.py`, and for what is fixed `long_sends_before_other_calls` and `huge_crossed_sends` in `tests/other_mpis/test_habits.py`.
