# A plain `afterok` chain of the stand-ins reads `FAILED` for a stale file, if two of its jobs end between two polls

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** A poll brought leg 1's table back, and legs 2 and 3 ended before the next. Leg 3 read the right content, but read
`FAILED`.

**Cause.** A poll retires its record, so leg 1's file passed for the user's edit.

**Fix.** A file that is as a poll left it, for a job whose changes the reader has had, is not the user's. Nor is one with that
content and a new time. The same holds for a vain look, if a later leg has removed the file and is not back yet.

**Test.** `tests/end_to_end/test_no_rivals.py`: `test_a_file_that_a_chain_hands_on_is_not_stale`, and the two tests of a polled file.
