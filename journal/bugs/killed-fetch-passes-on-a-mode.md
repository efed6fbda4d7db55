# After a killed fetch, a replaced file got the mode of its former hard link

Found by seed 72 of `tests/client/test_fetching_at_random.py`.

**Cause.** The killed fetch had set the inode's mode for its other name. The next took that for a mode that the user had given, and passed it on.

**Fix.** A mode that the job gave any name of the inode is not the user's.

**Test.** `tests/client/test_fetching_again.py`, `test_the_mode_that_a_killed_fetch_set_...`.
