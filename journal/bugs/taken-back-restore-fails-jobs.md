# Taking a restore back host by host failed unfinished jobs

Found by a model that tried to break the fix of [restored-records-overwrite-newest-disk](restored-records-overwrite-newest-disk.md), whose new paragraph in the manual allowed that order.

**Cause.** The halt ends when one true copy of the records is back. The stores that are still the backup's then all deny having a newer job's inputs, and the job fails.

**Fix.** The procedure: all folders go back before any daemon starts. The manual and the halt's message say so. No code changed, so the other order still does this harm.

**Not tried.** Staying halted until each store has reported that it is as new as the records. A store whose newer disk is gone for good would then need a second `accept-loss`.

**Test.** The finder's control is that procedure, and passed. `tests/coordinator/test_whose_records.py` checks the message.
