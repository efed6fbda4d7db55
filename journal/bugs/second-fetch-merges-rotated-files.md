# A second fetch put two files into one inode

Found by a model testing the clients. An input was made writable, fetched, and then rotated. The next fetch gave its inode to
both the old and the new file.

**Cause.** One step took the inode as the renamed input, and another as what the last fetch had written under that name.

**Fix.** Each inode here has one step at most. The record says whether a written file is still the submitted inode, and of which
input, so it follows that input's renames and is not used for a file that replaced it. See
[fetching-again.md](../fetching-again.md).

**Tried.** My first test watched the inode through an outside hard link, and passed without the fix: that link raised the count
that the old code looked at.

**Test.** `test_an_input_that_is_rotated_...` in `tests/client/test_fetching_again.py`.
