# A job made way though no second store had room for its checkpoint

Found by a model that checked a record of requests against the promises. A job of 80 MB was stopped for one of higher priority, with 70 MB at the other site. It later ran from the start.

**Cause.** The scheduler asked only whether enough stores took writes.

**Fix.** A job makes way or moves by choice only if enough sites have room for what they lack: the whole cut, or at a holder of its checkpoint what has been written since.
The size may be unknown beforehand, so it is judged again once the cut is stored, against the room that there was when it was ordered. If it does not fit, the ranks run on.

**Option.** Keeping the ranks parked until the cut counts needs no guess, but every such move would hold its slots for the whole copy. It was not tried.

**Cost.** Near a quota, a job of higher priority may wait for the other to end.

**Test.** `test_a_job_makes_way_only_if_...` in `tests/scheduler/test_transfers.py`.
