# After a restore, a delivering job fails because a rerun that the backup lacks has taken over its destination

Found by a model testing the system.

**How it showed.** "Job 2, a later rerun, has taken the directory over", though the restored deployment had no job 2.

**Cause.** The destination's ledger is in no backup, and its server yielded to any higher id there.

**Fix.** The server reports that id. If the coordinator knows no such rerun, and the job has neither failed nor been cancelled, its next round takes the directory back as a rerun would. Files that the lost rerun had replaced are written again from their sealed pieces. A lost rerun that completed keeps its files.

**Rejected.** Telling every round that its job is the last try, since a late round could then overtake a real rerun. Delivering as a stranger, since the job could not replace its own growing files.

**A wrong guess.** A new job with a lost job's id does not get that one's files: their owner includes the time of submission.

**Tests.** `tests/store/test_delivery_seals.py` and `tests/coordinator/test_deliveries.py`.
