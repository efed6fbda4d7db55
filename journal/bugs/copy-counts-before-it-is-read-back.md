# A copy counted before it had ever been read from its disk

**Found by** a model comparing the manual's promises with an earlier release's.

**How it showed.** A large checkpoint counted although one site's disk held other bytes than it had been given. That could go unnoticed for a day.

**Cause.** A server hashed a chunk in memory as it arrived, and recorded that as a check of the copy. A copy that replaced another also inherited the
time of that one's last check.

**Fix.** Only a read past the cache is a check, so a confirmation reads each new file back. Chunks under 128 KB lie in the index, and are hashed at
every confirmation, but through the caches. The second site now reads each new byte once. In a rough build, with 1 GiB on a loaded machine, its
servers took 3.8 core-seconds for each GB in place of 3.3, and the delay was below the noise.

**Tries and guesses.** The first plan was only to delete the two records on receipt. But a pull repeats until nothing is missing, so it would then
copy for ever to a disk that fails its reads. It now leaves the reading to the confirmation, which gives up after five rounds.

**Test.** `test_no_copy_counts_until_it_has_been_read_back` in `tests/store/test_bytes_read.py`, and
`test_a_copy_that_cannot_be_read_back_is_given_up` in `tests/store/test_hangs.py`.
