# A sparse archive of a mapped file holds only zeros

**Fixed.** A model testing files found it. A program sized a file, filled it through a mapping and ended. `stat` gave it no blocks, so `tar --sparse` never read it, and the job completed with an archive of zeros.

The count came from the model, which learns of stores only at a cut or when another node asks. A file that is held, here or on another node, now counts as having no holes. [One table of blocks](../one-table-of-mapped-blocks.md) has the options and the cost.

Test: `tests/files/test_writable_mappings.py`, `test_a_sparse_archive_has_what_was_stored_into_holes`. Only its case on the holder's node failed before; the random test in that file also asks on other nodes.
