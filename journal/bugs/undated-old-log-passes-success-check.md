# An old log that is unpacked without its time passes the success check

What is left of [unpacked-old-log-passes-success-check](unpacked-old-log-passes-success-check.md).

**Cause.** The check went by a file's date, and `zcat old.gz > log` gives none. A true log that was backdated failed it.

**Fix.** The dates are gone. The model begins at `MPI_Init`, so only bytes that are written later count, in files and in the ranks' output. Each rank stops there until its node's writes have reached the first node, which
then forgets which ranges were written (`pilot/node/mpi_start.py`, `pilot/files/replica/counted_writes.py`). The end of `before` does the same. A job with no success check pays one failed `connect`.

| Rejected | Why |
|---|---|
| Comparing a file's time with that of `MPI_Init` | `zcat old.gz > log; ./model >> log` changes the file afterwards. |
| Polling for the ranks' state | What is written between two looks could be either. |
| Listing the early bytes of all files at each `MPI_Init` | That is files times ranks. Forgetting the late ones costs nothing. |
| Counting anew at each step of a batch script | A step that post-processes would discard the model's words. |

**A wrong guess:** that no check could tell `zcat old.gz > log` or `tar x` from a model where no `MPI_Init` follows. [The check now looks inside archives](unpacked-log-passes-without-mpi-init.md).

**Test.** `tests/pilot/test_success_after_mpi_init.py`.
