# A periodic cut could wake the ranks of a job that was being held

**Found by** `test_a_held_job_loses_no_work_and_holds_no_pilot_until_it_is_released[1]` in `tests/coordinator/test_controls.py`, once reading copies back had shifted its timing.

**How it showed.** The checkpoint held all 10 steps from before the request, but the ranks had made an eleventh.

**Cause.** The scheduler ordered a periodic cut while the hold's cut was being copied. A cut lets parked ranks run for a moment, and the job was stopped as soon as the earlier one counted.

**Fix.** Such an order is declined while the ranks are parked for a hold, as it is while they are parked for a signal. That test shows it.
