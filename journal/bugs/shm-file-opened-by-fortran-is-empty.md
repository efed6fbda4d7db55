# Fortran's `OPEN` of another node's file in `/dev/shm` read an empty one

Found by a model testing programs. The rank summed nothing, and the job completed.

**Cause.** Only a look that found nothing asked the other nodes. An open with `O_CREAT` makes a file instead.

**Fix.** If such an open would have kept the content, and the rank reads the file before it has written it, that counts as such a look. The job fails if another node's file of
that name has content, unless the rank fills its own within a minute (`pilot/files/outside/shared_memory.py`).

A write-only open counted at first, which failed jobs that search their own empty log, as a model that tried to break the fix found.

**Rejected.** Asking at the open fails ranks that each stage a copy of their own with the same statement, or that lock a file on their own node.

**It stayed open** for a rank that writes first, as `>>` and `shm_open` with `ftruncate` do, or that only locks it or asks for its size, as every Fortran `OPEN` does. It makes the same calls as one that means to have its own, which runs rightly today.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
