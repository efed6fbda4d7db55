# A folder that a killed fetch had made counted as the user's

Found by a model following up earlier testers' leads. A later job's file of that name was refused.

**Cause.** Folders were made before the record was saved.

**Fix.** They are recorded first. Leftover drafts do not make a folder the user's either, which the random test found.

**Test.** `test_a_fetch_that_is_killed_anywhere_...` in `tests/client/test_fetching_again.py`.
