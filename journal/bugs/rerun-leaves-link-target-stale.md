# The fetch of a rerun replaced a link, and left the first try's state in its target

Found by a model testing the clients.

**Cause.** A target that a fetch had written could be written again only for the same job. A hard link to an input kept the first try's state too, since the
rerun's version got a new inode.

**Fix.** Both checks accept what an earlier try wrote, if it is unchanged.

**Test.** `tests/client/test_fetching_again.py`, `test_a_rerun_writes_the_target_...`; `test_a_rerun_after_...` in `test_fetching_at_random.py`.
