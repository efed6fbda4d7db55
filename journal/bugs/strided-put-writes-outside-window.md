# strided-put-writes-outside-window

Found by a model testing messages and MPI. Under MPICH, a strided put or an accumulate past the end of a window overwrote other memory, and
the job completed.

**Cause.** Only the transport's reads and writes were checked. MPICH sends the others to handlers of its own, which check nothing.

**Fix.** Ranks exchange their sizes when a window is made (level 2), and `native/fabric/mpi/bounds.c` checks each such call at its
origin. A first version also checked plain puts there, which moved their failure from the target to the origin; those stay the transport's.

Open MPI checks only the upper end, so the lower one is checked there too. Dynamic windows are left:
[dynamic-window-is-not-checked](dynamic-window-is-not-checked.md).

**Test.** `test_an_access_with_holes_one_byte_outside_the_window_ends_the_job` in `tests/other_mpis/test_transfers.py`.
