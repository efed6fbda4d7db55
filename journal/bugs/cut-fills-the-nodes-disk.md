# A checkpoint's second copy of overwritten bytes filled the node's disk

Found by a model following earlier leads. Each cut killed the job, and the third failed it.

**Cause.** What a frozen cut still needed was set aside with no look at the free room.

**Fix.** Without room, the writer waits until the cut has stored that range. With `--checkpoint files` a capture may wait an hour for its
order, so a cut that is not being stored after 2 s, or stalls for 20 s, is given up with the cause. The spool is freed as soon as it is stored.

**Test.** `tests/files/test_small_disk.py`.
