# A store with an old list of servers had counted data declared lost, and deleted

Found by a model following up earlier testers' leads. b got a second server, and a later lost its disk. a's repair asked only b's first
server and answered "lost". The job failed, and b deleted its whole checkpoint.

**Cause.** Two faults: the verdict rested on an old list of servers, and it took the checkpoint off the list of what is kept.

**Fix.** [lists-of-servers.md](../lists-of-servers.md) for the first, and `Job.missing` for the second
([wrong-store-paths-delete-checkpoints](wrong-store-paths-delete-checkpoints.md)). The same mistake was in two more places. The coordinator took the
error `invalid` for "lost", and a store said `invalid` of a site that it did not know. Now that site is out of reach, and `invalid` is a verdict only
for a root that has never been whole anywhere. An audit by a server whose list differs calls nothing incomplete.

**Test.** `tests/store/test_server_lists.py`.
