# unread-tcp-bytes-swell-store-servers

**Fixed.** Found by a model testing guards and limits. With 690 MB unread on a job's connections, the proxy took 2.9 GB and the store's server 1.9 GB, and the checkpoint was said to have 31 MB.

**Cause.** The bytes lay in the rank's image, which is one manifest. That is copied whole, and is not counted.

**Fix.** Beyond 64 KiB for a rank, the cut writes them to one file on the node's disk, which is stored in chunks (`unread.py`, version 9). Pipes and Unix stream sockets had the same mistake, and go the same
way. Chunks in the proxy's memory would have been simpler, but a cut must not take memory that it has not drawn from the node's account.

**Test.** `tests/pilot/test_tcp.py`.

**Left.** Between cuts, a proxy still holds up to 5 MiB for each connection that it carries to a slow reader, and that is not charged to the job.
