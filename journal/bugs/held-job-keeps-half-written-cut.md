# A held job kept the half-written cut of its dead incarnation

Found by a model following up earlier testers' leads. A minute after its pilot was killed in a cut, a held job still had 109 MB on the disk, in no count.

**Cause.** An incarnation's hold lasted until the next epoch was stored or the job ended.

**Fix.** Ending the hold as soon as the incarnation is gone would delete a whole cut or output whose report is still on its way from a site that was cut off. So the run is closed, which
ends the hold and refuses later reports, once it has been gone for `patience_s` with all its sites' agents in reach.

**Test.** `test_a_held_job_keeps_no_hold_for_its_dead_incarnation` in `tests/coordinator/test_storage_upkeep.py`.
