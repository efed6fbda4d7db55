# After a move, HDF5 opened one forcing file and returned another's data

Found by a model following earlier leads. A newly fetched file got the inode number that an open one had had on the old node.

**Cause, fix and test.** As in [fortran-rereads-forcing-after-move](fortran-rereads-forcing-after-move.md).
