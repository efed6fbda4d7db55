# Tests that changed with the record of namings, and with seals

[../delivery-records-and-seals.md](../delivery-records-and-seals.md) gives the reasons.

| Test | Before | Now |
|---|---|---|
| `test_a_crash_or_a_full_disk_at_any_call_loses_and_repeats_nothing` in `tests/store/test_delivery.py` | A file that the user took after the crash never came again. | It must come again after a crash at the calls 18 to 22 of 32, and if the disk gives `EIO` from one of the calls 18 to 20 on. It comes again at no other, and never after a full disk, which fails every call but the sync of a folder. A new test beside it demands one arrival at every point if the file stays. |
| Two other crash tests there | 12 and 28 points | 20 and 48, since a round makes more calls. |
| `tests/promises/delivering_rules.py`, repeats | No version arrives twice. | The same, unless the user took the file and a store's process ended within 5 s of its first arrival and before its second. |
| The same file, strays | A completed job leaves only its files. | It may also leave `.towline-delivery/*/ledger` and `earlier-jobs/pieces/*`. Drafts and its own kept pieces are still breaches. |
| `tests/end_to_end/test_delivery.py` | The destination holds exactly the job's files. | Exactly those and the ledger. After the rerun that appends to a file, it also holds exactly the first try's piece, and the first try must still read it. |
| `test_an_unconfirmed_rerun_gives_advice_that_can_be_followed` in `tests/coordinator/test_repeats.py` | An admin asked for the rerun. | The job's user does, since an admin is now refused. The assertions are the same. |
