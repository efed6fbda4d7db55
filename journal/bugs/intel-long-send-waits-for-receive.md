# A long send that Intel MPI buffers can still hang

What is left of [intel-long-sends-hang](intel-long-sends-hang.md), found by the model that fixed it. The receiver waits in another call, such as a barrier,
or the sender does, such as `MPI_Wait`, or the message needs over a quarter of the receiver's spare memory. The standard lets all these hang.

**Open.** A rank cannot tell such a deadlock from a late peer.

**Tried.** Buffering in any wait of a second. A send before a barrier then ran, but [a right program ran out of memory](intel-long-buffer-runs-out-of-memory.md).

**Test.** `tests/known_issues/test_programs.py`.
