# shared-memory-of-a-cell-cannot-be-restored

**Fixed.** Found by a model testing cells, TCP and images. Two ranks of a cell had a descriptor of one memfd at a cut. The checkpoint counted, and every
restore failed with "Operation not permitted". A file in `/dev/shm` whose name is gone becomes a memfd at the first restore, so there it took two moves.

**Cause.** The restore made one file for the cell, but sealed it once for each rank. A memfd that cannot be sealed has `F_SEAL_SEAL`, so the second time failed.

**Fix.** `Restoration.finish` gives a cell's file its seals, mode and time once, after the last rank. Skipping only the second seal passes the case, but a seal against
writing, or a mode of 0400, would then keep the later ranks from mapping or opening the file. The images are unchanged, so checkpoints of 27477069 are restored too.

**Test.** `tests/pilot/test_descriptors_at_random.py`, which restores each cut twice in a row. See [what ranks share](../shared-objects.md).
