# A file that was put back was in the way

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** Towline asked for an archived file to be put back. After a plain `cp` it called that file "in the way", and the job stayed paused.

**Cause.** The job knew its own version by size and time.

**Fix.** It knows it by content. That alone would let it replace an equal file that another job has delivered since, so the other jobs' ledgers are
consulted if the file has been touched.

**Test.** `test_a_file_that_is_put_back_with_another_time_is_the_jobs_own` in `tests/store/test_delivery_meddling.py`.
