# A Fortran model with large threadprivate arrays needs them twice on the libfabric carrier, and fails for memory that it does not need on TCP

**Open.** `tests/known_issues/cases/polling-thread-copies-threadprivate-arrays/` shows it.

Kind: crash
Rank: 2
Area: Network
Promise: docs/networks.md, "That needs no setting and changes no result, and jobs move freely between different networks"
Trigger: A model with one thread and 200 MB of `threadprivate` data runs on two nodes of a site with a provider, with `--memory-per-rank 350M`.
Expected: The job completes, as it does on TCP.
Got: "failed: rank 0 ran out of memory: it uses 384 MiB of 350 asked for".
Cause: native/fabric/transport/standby.c:56 starts the polling thread with the program's pthread_create whenever a port opens (network.c:364). libc then makes and clears a copy of all the program's thread-local data, and src/towline/pilot/node/memory_use.py:66 takes off only the provider's own mappings. Read; the second copy was seen in RssAnon.
Repeats: 2 of 2
Control: The same job with `network = "tcp"` completes.
Known: no
Fix: Have the thread give the pages of the program's thread-local block back with MADV_DONTNEED as it starts, since it never uses them. A rank that opens a window starts the same thread on any network, and was seen to grow in the same way.
Found by: the tester of what runs inside the ranks
