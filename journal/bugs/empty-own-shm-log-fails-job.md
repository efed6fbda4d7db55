# A job failed for searching its own empty log in `/dev/shm`

Found by a model that tried to break the fix of [shm-file-opened-by-fortran-is-empty](shm-file-opened-by-fortran-is-empty.md), whose file has the design.

**Cause.** That fix took a file that `2>>` had made for a blank twin of another node's.

**Fix.** An open that only writes does not count.

**Test.** `tests/end_to_end/test_shared_memory.py`.
