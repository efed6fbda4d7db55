# Ranks that both sent a long message before they received hung, if built with Intel MPI

Sighted by a model testing programs, and reproduced by the model that fixed it. The standard lets such a program hang. On one node Intel's launcher ran it
with 64 MB, and hung with 128 MB. Towline hung from 1 MB on, and MPICH's own launchers do from 16 KB on, or sooner.

**Cause.** A message beyond the window waits for its receive, and only those of up to 64 KB were ever relieved.

**Fix.** A rank of such a program that has been in `MPI_Send` for a second buffers the long messages of others that are too (`native/fabric/transport/receiving.c`).
It holds at most 128 MB in all, and a quarter of its spare memory.

My first fix did so in any wait, which [failed right programs](intel-long-buffer-runs-out-of-memory.md).

**Rejected.** Counting 64 MB as small. That relief grows without bound, so a right program with a slow receiver could run out of memory.

**Test.** `tests/other_mpis/test_habits.py`, `long_sends_first`.
