# move-multiplies-memory-of-workers

Found by a model testing the core's checkpoints. After a move each forked worker had its own copy of its parent's data.

**Cause.** All processes were forked empty, and filled one by one.

**Fix.** A cut compares a sample of fingerprints, and names for each process the parent or elder sibling with the most equal pages. A restore forks it from that one once it is filled, and writes only the pages that differ (`pilot/image/sharing.py`).

Always forking from the parent loses the sharing among workers whose parent has since changed its data. Mapping a common file privately would change what `MADV_DONTNEED` gives. Each process's pages are still stored and fetched apart. An older image has no templates, and is restored as before.

**Test.** `tests/image/test_families.py`.
