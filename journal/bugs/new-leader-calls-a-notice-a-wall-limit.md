# A new leader called a notice a wall limit

**Fixed.** A model testing storms found it. After a failover, jobs on preempted pilots were said to have met their wall limit, and sought no slots until their last cut.

**Cause.** A departure was begun by the news of a notice. A new leader hears of pilots before jobs, so that news found no job.

**Fix.** As for [the earlier kill](earlier-kill-after-notice-is-missed.md). The new leader is also told when the notice came, and when the cut of each job's checkpoint was taken, so it takes a first cut only if that is missing.

**Test.** `tests/scheduler/test_known_ends.py`, `test_a_new_leader_knows_of_the_notice_and_of_whether_a_cut_was_taken_for_it`.
