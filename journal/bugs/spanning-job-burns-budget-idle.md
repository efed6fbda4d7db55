# Workers were bought for a spanning job whose part the budget could not pay for

Found by a model that tried to break the fix of [budget-is-called-spent-when-untouched](budget-is-called-spent-when-untouched.md), which brought it in.

**How it showed.** Three of the eight workers were started, and idled until 114 of 175 slot-seconds were spent.

**Cause.** Any job that must span kept the site open, whatever it needed there.

**Fix.** It does so only if the affordable nodes and all of the other sites' would hold it.

**Test.** `tests/scheduler/test_stalls.py`, `test_no_workers_are_bought_...`.
