# The pause after failed cuts outlasted a notice

**Fixed.** A model testing storms found it. A job's cuts had failed for a minute for want of room. The user made room, the pilot got 15 s of notice, and no cut was even tried.

**Cause.** The pause doubled up to 160 s, and held for a last cut too.

**Fix.** A pause is at most an eighth of the time from the failure to the pilot's end, and at least 0.25 s. That is worked out whenever it is needed (`Job.may_cut_at_s`), so it follows a notice or a shortened limit with no handler.
Starting the pause afresh at four kinds of event was rejected, since one cap covers them all.

**Test.** `tests/scheduler/test_known_ends.py`, `test_a_pause_after_failed_cuts_takes_at_most_an_eighth_of_the_time_that_is_left`.
