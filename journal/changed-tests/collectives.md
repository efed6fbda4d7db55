# The tests of collectives and of the carrier that changed with the relays

Judged by a model that had not written the changes.

| Test | Change | Verdict |
|---|---|---|
| `fabric/plans.c`, the messages between 8 nodes | It lost the counts for the three `v` forms | Weaker. It now counts the pairs of ranks that talk in each. Alltoallv and gatherv have their old counts. A scatterv has 448 in place of 7, by design, and no rank more than 7. |
| `fabric/plans.c`, damaged bundles | Removed with the bundles | Weaker, since nothing damaged the frames that replace them. `fuzz/test_native.py` now has those among its examples. |
| `fabric/plans.c`, `fresh_pages` | A stub that shared `free` with the pool | It hid [a bug](../bugs/wide-reduction-damages-the-pool.md). It now counts. |
| `fabric/test_collectives.py`, bundles in an older job | Replaced by equal bits at level 1 | Too weak: only MPICH, and no old C. It missed [a bug](../bugs/late-start-changes-sums.md), which `upgrade/test_late_starts.py` shows. |
| `fabric/test_collectives.py`, a communicator that only reduces | It reads bytes from the mailboxes, since pairs now have weights | As strict, with the same bounds. |
| `fabric/test_delivery.py`, the profile | The heaviest pairs are those that wait | As strict for the new meaning. The two pairs with the bytes must still weigh as much as those. |
| `fabric/programs/unruly.c`, `jumps` | Eight ways to a mask in place of two | Stricter. |
| `fuzz/native/frames.c`, `network/stale_sender.py`, `network/campaign.py` | Stubs, a folder found among files, and more programs | As strict. |
| `network/test_carrier.py`, a rank's descriptors | Earlier: it tried 3 to 899 instead of listing them | As strict, but both forms passed if the provider had opened nothing. Now its descriptor must also be found, at 900 or above. |
