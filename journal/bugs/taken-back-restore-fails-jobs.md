# Taking a restore back host by host failed unfinished jobs

Found by a model that tried to break the fix of [restored-records-overwrite-newest-disk](restored-records-overwrite-newest-disk.md), whose new paragraph in the manual allowed that order.

**Cause.** The halt ends when one true copy of the records is back. The stores that are still the backup's then all deny having a newer job's inputs, and the job fails.

**Fix.** A halted leader tells the stores of its halt, and each that has seen no newer records notes that in its index. Such a server is *set aside*: it confirms and deletes nothing,
never says that it lacks a chunk, and counts as down. The note goes away with the folder, or when an admin accepts the loss. So jobs wait, as in any outage of the stores.

A first fix changed only the procedure, and left the other order as harmful as before.

| Option | Verdict |
|---|---|
| Stay halted until each store has shown that it is as new as the records | A sound store that was down lags too. And a verdict of "destroyed" could overtake the probe that would halt. |
| Halt whenever two sites have older disks | The records know a disk's age only as of its last audit, which may be before the backup. It would also stop a deployment that has really lost both. |
| Refuse reads and writes too | A submission just after `accept-loss` would race the leader's first probe. What is written there cannot count anyway. |

**Cost.** If the true records come back but a store's newest folder never does, that store needs `accept-loss`. So does a true disk that has seen nothing since the backup.

A server that was down throughout the halt is not told, and one of an earlier release takes no note. Its folder is an older disk like any other, and is repaired from the other site.

**Tests.** `test_a_restore_that_is_taken_back_site_by_site_...` in `tests/cli/test_backup.py`, and the last two in `tests/coordinator/test_whose_records.py`. Three real sites were also
taken back host by host: with one coordinator and with three, in either order, and from empty paths.
