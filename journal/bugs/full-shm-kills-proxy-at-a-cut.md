# With `/dev/shm` full, a job's first cut killed the proxy

Found by a model testing the operator's side. The whole pilot was lost, with its jobs' newest work, although the job only slept.

**Cause.** The files that a proxy shares with ranks are sparse. On tmpfs, even reading a hole through a mapping allocates a page, and raises SIGBUS if there is none. A cut read every unused ring, the counters of the collectives' rings, and the file table's marks and sought names.

**Fix.** A cut asks the file whether a ring's next page is a hole, and reads the counters, marks and names through the descriptor. The mailboxes' headers, the node's page and the table's intents are allocated when they are made, where a lack of room is an ordinary error.

**Wrong guess.** That the rings were all. The case died twice more, in the file table.

**Test.** `tests/pilot/test_full_shared_memory.py` checks that these reads allocate nothing.

**Cost.** A seek for each ring at a cut, and a copy of 2 MB of marks at the audit of a directory with many files. A job that itself needs a new page, for messages or for new files, still cannot run on at such a node.
