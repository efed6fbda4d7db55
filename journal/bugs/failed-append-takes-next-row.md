# After a fetch had failed, the owner's next row passed for the job's

**Seen.** A job appended `ok` to a log. Its fetch failed, since the log could not be written. The owner mended that and appended `ok` too. The next fetch exited 0 and added nothing.

**Cause.** The ledger still held the intention to append at that offset. Bytes that lie there count as the work of a killed fetch, and an error left the same record as a kill.

**Fix.** After an error the ledger notes the size of each file, so nothing that comes later is taken for the job's.

**The same after a kill.** One save of the ledger holds the intentions for all files of a directory, so a kill during the first append left the same doubt about every other file. A list beside the ledger now names
the files that the fetch has not reached, and one `truncate` takes a name off it before each append. What is left is a kill between that call and the write, followed by the very same bytes from someone else. No call
both appends and records, and asking after every kill would undo what the intention is for.

**Tests.** `test_a_row_that_is_added_after_a_fetch_has_failed_...` and `test_nor_is_one_in_a_file_that_a_killed_fetch_had_not_reached`, in `tests/client/test_other_records.py`.
