# The cancel of a queued delivering job never ended

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A held job whose checkpoint had been delivered read `running` for ever after `cancel`.

**Cause.** Only the end of a round ended such a job's delivery, and no round was due.

**Fix.** `Deliveries.advance` ends it as soon as the newest root has been tried.

**Test.** `test_a_cancelled_job_ends_from_every_stage` in `tests/coordinator/test_deliveries.py`.
