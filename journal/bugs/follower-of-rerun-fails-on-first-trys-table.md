# The follower of a rerun fails on a table that the first try appended to

Found by a model that tried to break the fixes. It came with the new merge of chains.

**How it showed.** A failed try that appended to a table is fetched, and then rerun. The rerun's follower fails, since nothing shows when
the table was put there.

**Cause.** The first try's version is older than the rerun's submission, so it passed for a file that the user had moved into place.

**Fix.** If the directory has had an earlier try, the rerun's version takes the place of any that is not newer.

**Test.** `tests/store/test_following.py`: `test_a_first_try_that_was_fetched_before_the_rerun_gives_way_to_it`.
