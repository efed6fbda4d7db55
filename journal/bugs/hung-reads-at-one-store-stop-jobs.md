# A job stayed `starting` at a site whose store's reads hung

**Found by** a model testing the journal's open leads.

**How it showed.** A released job held its slot for as long as the fault lasted, with no reason, although another site had its checkpoint.

**Cause.** A server called its disk hung only if a commit did not end. While its reads blocked it went on saying that it was working, so no caller
turned elsewhere.

**Fix.** A server whose reads hang says so, and the node then reads from the other site. [The design](../hung-reads-and-site-files.md) has the rest.

**Test.** `test_readers_confirmations_and_copies_leave_a_server_whose_reads_hang` in `tests/store/test_hangs.py`, whose first reader is a node of the
hung site.
