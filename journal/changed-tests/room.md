# Tests changed with the fixes to room in the stores

## `test_the_older_checkpoint_makes_room_only_while_the_newest_is_safe_and_nobody_reads_it`

In `tests/coordinator/test_storage_upkeep.py`.

**Old.** For "the other copy is out of reach" it stopped one of the other site's two servers, and asserted 50 s later that the older
checkpoint was still kept. But after about 30 s a repair has put all 8 chunks of the newest on the server that is up, so the copy is no
longer out of reach. The test thus asked for [a bug](../bugs/down-server-stops-checkpoints-under-quota.md).

**New.** The assertion, the times and the job are the same. The case became two, in which the copy really stays out of reach: both servers
are stopped, or one is stopped and the other has no room for the repair.

A model that did not write these changes read their diffs, and found them as strict.
