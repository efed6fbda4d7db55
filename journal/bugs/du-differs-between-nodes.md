# `du` of a sparse file differed between nodes

Found by a model following earlier leads.

**Cause.** `stat` gave the disk's count of blocks, or the whole size if content was missing on the node.

**Fix.** At level 2 the count follows from the size, or for a file that may have holes, from the model's ranges of data. A file that
`fallocate` has grown counts whole, and so does one in thousands of pieces. A directory has 4 KiB on any file system.

**Test.** `tests/files/test_sharing.py`, `test_the_count_of_blocks_is_the_same_on_all_nodes_and_after_a_move`.
