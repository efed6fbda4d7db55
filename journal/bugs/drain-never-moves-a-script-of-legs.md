# A drain never moved a job with `--checkpoint files`

**Found by** a model testing the core. The job counted 30 checkpoints at the drained site.

**Cause.** The scheduler cannot cut such a job, and the coordinator, which saves it between steps, did not know that it should leave.

**Fix.** The coordinator asks the scheduler, [leaves the job parked for that cut](../drains.md), and stops it once the cut counts. The same goes for a spent
budget and a notice. `why` no longer says that such a job cannot be checkpointed.

**Tests.** `tests/coordinator/test_wanted_cuts.py`.
