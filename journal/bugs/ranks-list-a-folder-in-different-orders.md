# Ranks listed a brought folder in different orders

Found by a model testing real programs. Ranks that took every Nth name took some twice and missed others.

**Cause.** Only the working directory's listings were sorted. Others had the order of each node's disk.

**Fix.** At level 2, `native/files/listing.c` sorts every directory but the kernel's by the same hash of the names, and gives the inode
numbers that `stat` would. Some tools order names by those.

**Test.** `tests/files/test_outside_identities.py`, which fills a tmpfs folder in two orders.
