# A rank that opens another node's file in `/dev/shm` and asks for its size finds it empty

Found by a model that tried to break the fix of [shm-file-opened-by-fortran-is-empty](shm-file-opened-by-fortran-is-empty.md). A Fortran rank opened a table that another node had
staged, asked for its size, and read that much. The job completed with a sum of 0, where `mpiexec` gives 10. It does the same at 56bc6a6.

**Cause.** The open creates a blank twin on the rank's own node. Only a `read` notices such a twin, and a rank that has learned the size 0 makes none.

**It stayed open**, under that issue's name. No fix was tried.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
