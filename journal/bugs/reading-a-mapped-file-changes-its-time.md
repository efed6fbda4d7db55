# Reading a mapped file on another node changes its time

**Fixed.** A model testing files found it. `tar` on another node failed with "file changed as we read it", though nobody had stored anything.

Each fetch marked its blocks as doubtful, and the next question logged them as written at the present time. The holder now digests the bytes that it sends, and doubts a block only if they differ from its table. [One table of blocks](../one-table-of-mapped-blocks.md) has the options and the cost.

Test: `tests/files/test_writable_mappings.py`, `test_reading_a_mapped_file_elsewhere_changes_nothing`.
