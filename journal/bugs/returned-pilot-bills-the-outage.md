# A pilot that came back billed its job for a whole outage

**How it showed.** A change in the stores shifted the simulation's draws, and `test_an_outage_of_the_coordinator_is_not_billed_after_the_pilot_has_gone` billed 108 s for a job
that had run for 9.5. Bisecting blamed that change, which was a wrong lead: the same scene fails on 2 of 99 seeds at `eda2cb8`, and on 3 of 99 after it.

**Cause.** The agent came back with a saved state in which the pilot was only requested, and submitted it again. The coordinator gave the first life up, and made a new record under the same
name, in the place of the old one. The job's hours are counted until its pilots' ends, and that was now the second life's.

**Fix.** The new record keeps the end of the first life, and the accounts use that. None of the 99 seeds fails. A pilot that has come back is released at once, so no job can belong to its second life.

**Test.** The one above, in `tests/coordinator/test_pilot_accounts.py`, unchanged.
