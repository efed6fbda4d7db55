# Shared memory did not count towards `--memory-per-rank`

Found by a model testing the core. A rank with 535 MB in Python's `mmap.mmap(-1, n)` completed under a limit of 128 MB.

**Cause.** Only private pages were counted.

**Fix.** Each process's share of its writable mappings of shared memory counts too, for jobs launched from this release on (`pilot/node/memory_use.py`). The
kernel's total for such pages only decides whether to look: it includes Towline's own rings, and inputs that lie in `/dev/shm`. A file there that nobody
maps is a file, and is not counted.

**Test.** `tests/image/test_scripts.py`, `test_shared_memory_counts_towards_the_limit_once`.
