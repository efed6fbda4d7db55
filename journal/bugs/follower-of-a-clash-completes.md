# A job completed with `afterok` on one that read `FAILED`

Found by reading. A clash is found only as files come back. The coordinator has by then started the follower, from the doubtful file.

**Fix.** The follower reads `FAILED` too, and names the cause. Its files still come back.

**Test.** `tests/client/test_workflow_queue.py`, `test_afterok_goes_by_the_state_that_tools_are_told`.
