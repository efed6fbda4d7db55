# A restore from a backup handed a spent budget out again

Suspected by a model that tested the last release, and shown by the model that fixed it. Promise J25.

**How it showed.** A site spent its budget after the backup. After the restore and `accept-loss` it ran jobs again.

**Cause.** Only the coordinator's records held the sum.

**Fix.** Each lease says what is spent, and the agent saves that whenever it has changed by a thousandth. An agent whose newest term is from before an accepted loss raises the count to its own.
The sum includes running pilots, since a long one may be most of it. So it cannot be applied at every hello. It first [billed the backup's pilots twice](restore-bills-pilots-twice.md).
Nothing is recalled if the agents' disks are lost too.

**Test.** `tests/cli/test_backup.py`.
