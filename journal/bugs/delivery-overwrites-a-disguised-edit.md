# A delivery overwrote an edit that had kept the file's size and time

Found by a model that read `store/server/delivery/round.py`, and then repeated on the real system.

**Cause.** The ledger knew the job's own earlier version of a file by its size and modification time.

**Fix.** That version is hashed before it is replaced. This adds one read at the destination for a file that is about to be written whole. The change time would have been cheaper, but `chmod` or a move to tape
would then pause the job.

**Test.** `tests/end_to_end/test_edited_delivery.py`.
