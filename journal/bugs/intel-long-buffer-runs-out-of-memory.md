# Buffering long messages made a right program run out of memory

Found by a model testing the first fix of [intel-long-sends-hang](intel-long-sends-hang.md), before any release had it. A root waited at a barrier for a late
rank, with long `MPI_Isend`s pending, and then allocated nearly all of its memory.

**Cause.** Any wait of a second was taken for a deadlock.

**Fix.** Both the receiver and the sender must be in `MPI_Send`, which an offer says in a bit that older ranks ignore. The sender and the receiver's own target must
also both be above the receiver, or both below. Every circle has such a rank, and a shift along a line of ranks has none.

**Rejected.** Leaving the buffered bytes out of the rank's count. The batch system would still count them.

**Test.** `tests/other_mpis/test_habits.py`, `long_sends_wait`.
