# Two large writes to one mapped file may show in either order

Found by reading, by the model that fixed [mapped-flag-shows-before-data](mapped-flag-shows-before-data.md). Its first test never failed, since the two writes
came in two batches. It shows if the proxies stand still until both are logged, and the flag lies beyond the file's first 16 KiB.

**Cause.** Writes of over 1 KiB to one file are fetched together, and each fetch put its bytes in place as it came.

**Fix.** They are still fetched together, but put in place in the order of their last writes (`pilot/files/coherence/kept_current.py`). The test is
`test_so_does_a_long_flag_in_the_same_file` in `tests/files/test_sharing.py`.

A long flag that was written again while its fetch was under way still showed early, in 30 of 200 turns. The fetch got the later value, whose data that node had not heard of.

**Second fix.** The writer waits: a process that is about to overwrite bytes which a mapping node has yet to fetch asks its proxy (`pilot/files/coherence/unfetched.py`). The library
keeps only the first and last page of such writes, so other writes ask nothing. At most eight batches with such writes are under way, or a writer that is slowed by asking
would send a batch, and cause a fetch, for every few writes. The test is `test_so_does_a_long_flag_that_is_written_again_and_again`.

Holding the bytes back at the reader would stall the mapping for as long as the writer keeps rewriting. Sending all bytes with the log would send them to every node.

**Cost**, with real processes on shared cores, a delay of 10 ms, and writes of 4 KiB to a file that another of three nodes has mapped:

| Writes | Before | Now |
|---|---|---|
| 10,000, ascending | 2.3 s | 2.0 s |
| 10,000, in random order | 2.3 s | 4.4 s |
| 100 to one place | 0.07 s | 4.7 s |

The cost lasts until the next move, even if the file is unmapped: no node learns of that. A process that an earlier release started does not ask.
