# A bucket that refused writes stopped every checkpoint at its site, unseen

Found by a model testing the connectors. With the bucket's quota used up, a bad key or a silent service, every cut went to the same store and failed, though two other sites
were well. `sites` was blank.

**Cause.** The probe tried a write only on the local index. A folder of chunks that takes no writes was missed in the same way.

**Fix.** `store/server/medium.py` remembers a failed write, and the server reports itself full, with the cause, until a trial write works. A write to a bucket that has lasted 2 s
also starts a trial, and one that stays unanswered for half a lease counts as failed. A trial at every probe would be simpler, but is 17,000 paid requests a day for each server.
So the first write after the fault still meets it.

**Test.** `test_a_bucket_that_takes_no_writes_is_reported_until_it_does` in `tests/store/test_s3.py`, and `test_a_server_that_cannot_write_chunks_says_so_until_it_can` in
`tests/store/test_disk_errors.py`.
