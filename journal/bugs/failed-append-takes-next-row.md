# After a fetch had failed, the owner's next row passed for the job's

**Seen.** A job appended `ok` to a log. Its fetch failed, since the log could not be written. The owner mended that and appended `ok` too. The next fetch exited 0 and added nothing.

**Cause.** The ledger still held the intention to append at that offset. Bytes that lie there count as the work of a killed fetch, and an error left the same record as a kill.

**Fix.** After an error the ledger notes the size of each file, so nothing that comes later is taken for the job's.

**Test.** `test_a_row_that_is_added_after_a_fetch_has_failed_is_not_taken_for_the_jobs`.
