# restore-swaps-shm-files

Found by a model testing the core's checkpoints. Two members that were restored on one node read each other's `/dev/shm/scratch`.

**Cause.** The restore took a live job's file for a leftover.

**Fix.** `pilot/image/shared_memory.py` gives each name in `/dev/shm` one recorded owner on the node, and only that owner or its successor removes it. A restore that finds the name taken is refused, and names the file. If a live job has it, the restore is tried again until that has ended.

Private real names for each rank would let both run. They lost because static programs, listings and named semaphores would all need the mapping, and restored processes keep C that lacks it.

**Test.** `tests/image/test_shared_places.py`.
