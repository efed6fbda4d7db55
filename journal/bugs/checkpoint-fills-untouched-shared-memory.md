# checkpoint-fills-untouched-shared-memory

Found by a model testing the core's checkpoints. The first cut made a 1 GiB reservation resident.

**Cause.** Reading a hole of shared memory through a mapping allocates it.

**Fix.** Only the pages that `mincore` reports are read, for memory with no swapped page before or after the question, and never for a file on a disk. Files in memory are copied and restored with their holes.

**Test.** `tests/image/test_families.py`.
