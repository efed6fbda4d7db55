# A delivery replaced a file that its user had written to an instant before

Found by a model that tried what the journal called left over in [the design](../delivery-records-and-seals.md). It was shown at unit level only, by a write from within the `rename`.

**Cause.** The server looks at the old version and then renames the new one over it. Nothing looked again.

**Fix.** The server holds the old version open anyway. If its size or time has changed once the rename is over, a copy of it gets the name back, and
the file is in the way like any edited one. Linking the old version aside first would keep its inode, but would add a call to every replacement.

**Test.** `test_an_edit_just_before_the_rename_stays` in `tests/store/test_delivery_meddling.py`.

**Cost.** One `fstat` for each replaced file. The copy belongs to the deployment's account, and a crash or a full disk while it is made still loses
the edit. [A later write through an open descriptor](write-to-replaced-delivered-file-is-lost.md) is open.
