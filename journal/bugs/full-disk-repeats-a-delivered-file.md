# A full disk could make a delivered file arrive twice

**Found by** a model reviewing changed tests. The crash test excused a second arrival wherever the ledger lacked the naming, even with no crash.

**How it showed.** Only in that test. A file got its name, the ledger's write failed for lack of room, the user took the file, and the next round wrote it again.

**Cause.** The ledger reserves room for that write, but a file system that copies on write needs new room all the same. The server then forgot what it had named.

**Fix.** The server keeps those entries in memory, and its next round records them first. It does so only for names whose folders were synced: after a failed sync
a missing file may have been lost by the disk, and a second arrival is better than a loss.

**Tests.** `test_a_crash_or_a_full_disk_at_any_call_loses_and_repeats_nothing` in `tests/store/test_delivery.py`, and `tests/store/test_delivery_later_rounds.py`.
