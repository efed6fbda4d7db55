# A file was dropped after its destination had gone

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The destination was wiped between a delivery and the next cut. That cut dropped the file, and the job completed without it.

**Cause.** The server listed the files to drop from its memory, with no look at the destination.

**Fix.** Each list remembers the ledger's inode and last batch. The server opens the ledger by its path before it answers, and offers nothing unless
both are still there. Comparing the ledger's size or time would not do, since the next round may be appending to it.

**Test.** `test_a_file_is_not_dropped_once_its_destination_has_gone` in `tests/end_to_end/test_delivery.py`.
