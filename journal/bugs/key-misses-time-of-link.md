# A repeat under a key misses the new time of a link

**Fixed.** A full run of the suite found it, when `test_until_a_job_has_ended_the_times_of_all_that_it_brought_count[latest]` failed by chance.

A brought link goes either as it is or as a copy of its target, and the check of a repeat accepted the recorded time from either. So if a link had the same time as its target, as it does when both are made
in one tick of the clock, a later change of the link's own time passed. The check now asks the bundle how the link went. The test gives both the same time, and fails in every run without the fix.
