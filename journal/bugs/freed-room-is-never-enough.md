# A job with 1 MB of output waited for 504 MB in empty stores of 500 MB

Found by a model testing the fix of [uncounted-job-restarts-for-ever](uncounted-job-restarts-for-ever.md).

**Cause.** It waited for a chunk more than was free when its third incarnation had gone. The stores had been emptied by then.

**Fix.** It goes by the least room that was seen since the write failed. The room at the failure's report would not do, since the stores' own report
may come later. A bar that is too low costs one more try, and one that is too high is never met.

**Test.** `test_room_that_is_freed_before_the_third_pilot_is_written_off_is_enough` in `tests/coordinator/test_pilot_accounts.py`.
