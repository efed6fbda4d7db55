# A follower reads the files of the leg that was fetched last, and not of the leg that it follows

Found by a model that tried to break the fixes. It came with the new merge of chains.

**How it showed.** Leg 2 is fetched, and then leg 1. A follower of leg 2 reads leg 1's restart file.

**Cause.** The receipts still said that the directory had all of leg 2.

**Fix.** A fetch that puts older files over a later job's first turns that job's mark into "unknown", and those of the jobs in between.

**Other options.** Doubting only the file's last writer failed for the order 2, 3, 1. Doubting any writer, for any file, would let a shared
`__pycache__` fail the follower of two parallel jobs, so known caches and earlier jobs do not count.

**Test.** `tests/client/test_marks.py`: `test_no_order_of_fetches_leaves_a_mark_above_an_older_result`,
`test_an_older_cache_takes_no_mark_away`.
