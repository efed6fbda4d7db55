# Stores are lost if they repeat what a truncation has removed

**Fixed.** A model testing files found it. A rank made its mapped file anew and stored the same values as before, another node read it in between, and the output had zeros in 15 of its 16 blocks.

Digesting passes over holes. So a question about a range kept the old digests of blocks that had become holes, and yet cleared their doubt. The same bytes then gave the same digest, and were never logged.
A hole now counts as zeros, and a range is widened to whole blocks at both ends. The existing random program missed it because it never stores the same bytes twice. [One table of blocks](../one-table-of-mapped-blocks.md) has the options and the cost.

Test: `tests/files/test_writable_mappings.py`, `test_the_same_bytes_are_stored_anew_after_a_truncation`, and the random test beside it.
