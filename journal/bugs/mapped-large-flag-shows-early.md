# Two large writes to one mapped file may show in either order

Found by reading, by the model that fixed [mapped-flag-shows-before-data](mapped-flag-shows-before-data.md). Its first test never failed, since the two writes
came in two batches. It shows if the proxies stand still until both are logged, and the flag lies beyond the file's first 16 KiB.

**Cause.** Writes of over 1 KiB to one file are fetched together, and each fetch put its bytes in place as it came.

**Fix.** They are still fetched together, but put in place in the order of their last writes (`pilot/files/kept_current.py`). The test is
`test_so_does_a_long_flag_in_the_same_file` in `tests/files/test_sharing.py`.

**Open** for a long flag that is written again while its fetch is under way. The fetch gets the later value, whose data this node has not heard of.
Holding such bytes back would stall the mapping, and every message, for as long as the writer keeps rewriting. Sending all bytes with the log would send them to
every node. Neither was built.

**Test.** `tests/known_issues/test_nodes.py`.
