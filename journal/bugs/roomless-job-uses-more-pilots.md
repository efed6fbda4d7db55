# A job with no room used up six pilots in a row, not three

Found by the case of [uncounted-job-restarts-for-ever](uncounted-job-restarts-for-ever.md), twice on a loaded machine. In both runs an early cut had caught the
job while it wrote its state, and had counted.

**Open, and no fix has been tried.** The cause is inferred. The job waits for a little more room than there was when its write failed, which its own cut had just taken. Once that is
collected it runs again. Each such try asks for half as much again, so it does come to wait. Waiting for more than the room with which the run began would end
it sooner, but could hold a job for ever if other jobs had taken that room.

**Test.** `tests/known_issues/test_scheduling.py`.
