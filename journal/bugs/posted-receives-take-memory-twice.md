# A rank posts its receives and computes while the data come, and on the libfabric carrier the job fails for memory that it does not need on TCP

**Open.** `tests/known_issues/cases/posted-receives-take-memory-twice/` shows it.

Kind: crash
Rank: 2
Area: Network
Promise: docs/networks.md, "That needs no setting and changes no result, and jobs move freely between different networks"; docs/mpi.md, a rank "buffers up to 32 MB of early messages from one sender, or about 128 MB in all. Beyond that, senders wait"
Trigger: 16 ranks on 8 nodes with a provider. Rank 0 posts an MPI_Irecv of 16 MB for each other rank into its own array, makes no MPI call for some seconds, and then waits. It needs 262 MiB, and the job has `--memory-per-rank 400M`.
Expected: The job completes, as it does on TCP.
Got: "failed: rank 0 ran out of memory: it uses 457 MiB of 400 asked for". The excess is up to 16 MB for each sender on another node, so up to 2 GB with 128 links, and it is never given back.
Cause: native/fabric/transport/network.c:249 has the standby thread poll without delivering, and `hold` (:164) copies every packet into the rank's pool with no bound but each sender's own credit (`bulk_bytes`, 16 MB). pool.c keeps blocks of that size for good, so they also enter every later image. On TCP the full socket holds the senders back. Read; the growth was seen in RssAnon.
Repeats: 2 of 2
Control: The same job with `network = "tcp"` completes.
Known: no
Fix: Stop the standby thread's receiving once `unread_bytes` passes a few MB, so that the provider pushes back, or let it place DATA for posted receives in the program's buffer. The watch must then not blame the provider for such a wait. The drain at a cut holds the same amount, and copies it once more into /dev/shm.
Found by: the tester of what runs inside the ranks
