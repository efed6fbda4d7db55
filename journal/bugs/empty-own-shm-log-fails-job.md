# A job failed for searching its own empty log in `/dev/shm`

Found by a model that tried to break the fix of [shm-file-opened-by-fortran-is-empty](shm-file-opened-by-fortran-is-empty.md), whose file has the design.

**Cause.** That fix took a file that `2>>` had made for a blank twin of another node's.

**Fix.** An open that only writes does not count.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
