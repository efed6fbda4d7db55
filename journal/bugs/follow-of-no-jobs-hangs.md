# `client.follow([])` never returned

Found by a model following up earlier testers' leads. A script that followed its running jobs hung when there were none.

**Cause.** `asyncio.wait` raises for an empty list, so the end was never queued.

**Fix.** It returns at once.

**Test.** `test_following_no_job_ends_at_once` in `tests/client/test_following.py`.
