# A fetch waited for ever at a store whose reads hung

**Found by** a model testing the journal's open leads.

**How it showed.** `fetch` never returned, although another site had the whole output, and `sites` showed no problem.

**Cause.** A server called its disk hung only if a commit did not end. While its reads blocked it went on saying that it was working, so no caller
turned elsewhere.

**Fix.** A server whose reads hang says so, and readers ask it last. If it has the only copy, the read fails after a lease and names it. [The
design](../hung-reads-and-site-files.md) has the rest.

**Test.** `test_readers_confirmations_and_copies_leave_a_server_whose_reads_hang` in `tests/store/test_hangs.py`, and
`test_an_only_copy_whose_reads_hang_is_out_of_reach_and_is_kept`.
