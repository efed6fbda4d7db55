# After a lone coordinator's crash, users waited until a mirror had been written afresh

A commit goes to the disk first, so a crash under load leaves the mirrors one commit behind. The next term knew only whether a mirror was equal to its disk. It loaded all records
for each that was not, and answered no user until a witness had them. In `benchmarks/year_of_use` that took 32 s at a quarter of the size, and over 70 s at the full one.

Reading the code showed a second fault. The changes during a refill were limited to 32 MiB, counting each rewrite of a record again. A long refill under load could therefore
be followed by another, for ever, and nothing would be acknowledged.

Fixed. Each commit notes its keys and the lineage before it, in the record `~last`. A mirror with exactly that lineage, checksum included, is sent only those keys. A record now counts
once in the backlog. The cost is that a commit holds its keys twice.

A log of many commits was not built. A commit waits for one witness, so while any is in reach, one is at most a commit behind. Others are refilled as before, and users do not wait for them.

With 125,000 ended jobs, 10,000 queued and 512 nodes, on a loaded machine, a status came 6.1 s after the kill, no job paused, and the leader took 430 MiB. The run that took 32 s and 1,245 MiB had
as many ended jobs, but 25,000 queued and 2,048 nodes. Each is one run, and the full size was not run again.

Both have a test in `tests/coordinator/test_mirrors.py`.
