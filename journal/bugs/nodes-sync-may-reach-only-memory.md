# A node's sync was taken for the server's

Found by a model that asked what a node's `fsync` proves if its mount is not the server's.

**Cause.** A store's host may export its own disk with NFS's `async`. The server's `path` then honours `fsync`, as the docs require, but a node's `fsync` returns once the bytes are in that host's memory.
The server read the pack's table from the same memory, synced only the directory, and counted the copy. A power cut in the next half minute would have taken it. That is inferred: no such export was tried.
A cut's own packs had the same gap in `eda2cb8`, but a narrower one, since hashing them past the page cache starts the write.

**Fix.** The server syncs each pack that a node has written, before it indexes it. Where the node's sync was real, the file is clean by then.

**Wrong guesses.** The sync was first put inside the loop that waits for the table to appear, where a second try would have hidden the first one's error. It was also not told to `Medium`,
so a server whose disk hung in it never said so, which `tests/store/test_hangs.py` caught.

**Test.** `test_the_server_syncs_a_pack_that_may_have_reached_only_its_memory` in `tests/store/test_carried_packs.py`.
