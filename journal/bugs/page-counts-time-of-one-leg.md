# An array's lost time began again at each leg, and the page showed one leg's work

**Fixed.** A model testing the web page found both.

**Cause.** Only `work_s` was summed over a member's legs, and the page's rows did not use that sum. A leg that is queued at its submitter's start waits for all of that run, so "waiting for other jobs" outweighed any real loss.

**Fix.** A member's account is the sum of its legs', less the time in which a leg waited while the one before was still being counted. A removed leg keeps its account for this.

**Test.** `test_a_members_time_is_that_of_all_its_legs_and_no_second_counts_twice` in `tests/coordinator/test_chain_places.py`.
