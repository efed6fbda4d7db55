# A restore that was taken back had already emptied the buckets

**Found by** a model testing backups and the stores' upkeep. The agent came a few seconds after the stores, and the output of a job that had ended since the
backup was gone for good.

**Cause.** Only users' requests waited for the agents. Collection began as soon as a store answered, and a bucket, unlike a folder, is the same for the backup
and the newest records.

**Fix.** No collection begins until the records are [vouched for](../vouched-records.md).

**Tests.** `tests/coordinator/test_withheld_orders.py`.
