# After a fetch had failed, the owner's next row passed for the job's

**Seen.** A job appended `ok` to a log. Its fetch failed, since the log could not be written. The owner mended that and appended `ok` too. The next fetch exited 0 and added nothing.

**Cause.** The ledger still held the intention to append at that offset. Bytes that lie there count as the work of a killed fetch, and an error left the same record as a kill.

**Fix.** After an error the ledger notes how many bytes the writes took, if the file's size bears that out, so nothing that comes later is taken for the job's.

**The same after a kill.** One save of the ledger holds the intentions for all files of a directory, so a kill during the first append left the same doubt about every other file. A list beside the ledger names
the files, and one `truncate` marks the beginning of each append and another its end. No call both appends and records, so a kill can leave one file in doubt. If that has grown, the next fetch changes nothing and asks.

**A wrong guess.** We first marked only the beginning, and took equal bytes at that place for the job's, since asking after every kill would undo what the intention is for. A kill just before the write, followed by the
same row from someone else, then lost a row. The mark for the end is what makes asking rare.

**Considered.** Asking only if the new bytes resemble the job's lines would spare a few questions, but a torn write can lie behind others' lines and have any length. Taking a write that ends at a page boundary for the
job's is a guess too. Both comparisons are gone. The price is that a kill during one long write needs `--replace`, or the user's hand and `--append`.
So `test_an_append_that_breaks_off_repeats_and_loses_no_line` now expects the question and follows its remedy, where it expected the fetch to go on.

**Tests.** `test_a_row_that_is_added_after_a_fetch_has_failed_...` in `tests/client/test_other_records.py`, and `tests/client/test_killed_append.py`.
