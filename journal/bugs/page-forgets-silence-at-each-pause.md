# A silent member read as working after each pause or move

**Fixed.** A model testing the web page found it. A member that polled for ever left the list of those that stand still, and the sound ones were listed as behind it.

**Cause.** A silence was capped by the present stretch of work, so that a wait in the queue would not count. The silent member's run time also set the array's leading quarter.

**Fix.** The timesheet records how much work had been done when the last line was printed, and a silence is the work since. It is left out of the leading quarter, and goes on from leg to leg.

**Tests.** `test_a_pause_neither_ends_a_silence_nor_counts_in_it` in `tests/coordinator/test_timesheets.py`, and `test_a_silent_member_leads_nobody_and_leaves_the_end_unknown` in `test_timeline.py`.
