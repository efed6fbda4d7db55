# The user holds a job and puts a file, and with no fault `put` waits for two minutes and then says that "a restart has lost work"

**Found by** a model that ran another case's control. A hold that comes close to a periodic checkpoint. It is a race, which about one hold in four meets with `--checkpoint-every 1s`. The hold's checkpoint counts, and `hold` exits 0. The put "waits for a checkpoint" for `patience_s`, and is then refused. The job has never restarted.

**Cause.** While the hold's cut was being copied, the scheduler ordered its next periodic one. The job stopped when the first counted, so its newest ordered cut had not counted, which reads as lost work. A sweep of the hold's time in the simulation showed it.

**Fix.** No periodic cut is ordered while the ranks are parked for a hold's cut.

**Test.** `tests/coordinator/test_wanted_cuts.py`, `test_a_hold_beside_periodic_cuts_leaves_no_work_that_seems_lost`.
