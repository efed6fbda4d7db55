# dlopen-at-the-cut-keeps-old-inode

Found by a model that ran the known bugs. A library that was being loaded at the cut was later taken for another.

**Cause.** The loader stored the old inode number after the restore had cleared them.

**Fix.** The first `dlopen` after a restore clears them again. A collision inside the interrupted call itself remains possible. The suite covers only the plain move; the narrow window was checked with the script that found it.

**Test.** `tests/end_to_end/test_libraries.py`.
