# early-launch-loses-shm-file

Found by a model following earlier testers' leads. A move onto a node that the job already held deleted the restored file.

**Cause.** The new incarnation made the name again, and the old one then removed it as its own.

**Fix.** `pilot/image/shared_memory.py` gives each name in `/dev/shm` one recorded owner on the node, and only that owner or its successor removes it. A restored file waits under a private name, and is renamed only when its incarnation begins. So an early launch that is called off leaves the running job's file alone too.

The mark of an incarnation that has begun is a link that leads nowhere. Asking whether it `exists` made every name ownerless.

**Test.** `tests/image/test_shared_places.py`.
