# A restore that was taken back had already overwritten a delivered file

**Found by** a model testing backups and the stores' upkeep. With the hosts started one after the other, the only copy of a file of 2.7 MB was replaced by its
4 bytes from the backup.

**Cause.** A round of delivery waited only for the mirrors, which had been restored too.

**Fix.** No round begins until the records are [vouched for](../vouched-records.md).

**Tests.** `tests/coordinator/test_withheld_orders.py`.
