# Hung reads at one store stopped submissions and checkpoints

**Found by** a model testing the journal's open leads.

**How it showed.** Reads of one site's chunk files blocked. Though two other sites were sound, `submit` never returned, and another site's job counted
no checkpoint and gave no reason.

**Cause.** A server called its disk hung only if a commit did not end. While its reads blocked it went on saying that it was working, so no caller
turned elsewhere.

**Fix.** The server times each read, and one that takes too long makes it hung. The confirmation then goes to a third site, and `towline sites` names
the server. [The design](../hung-reads-and-site-files.md) has the rest.

**Test.** `test_readers_confirmations_and_copies_leave_a_server_whose_reads_hang` in `tests/store/test_hangs.py`, and the two after it.
