# With large records, a replica might never rejoin

At the full size of `benchmarks/year_of_use`, a killed replica had not voted after 90 s. With 125,000 ended and 10,000 queued jobs, about a sixth of those bytes, it voted after 30 s and stood by after 39 s,
on a loaded machine. It reads all records three times before it votes, so one read is about 25 MB/s, or 50 s at full size.

Two of those reads are at one revision of a live cluster, and etcd kept a revision for only one to two minutes. A read that outlasts it fails, and the whole join begins again.
So near the stated limit of 1,000,000 jobs, the deployment would have stayed a pair. A read that was held up for 130 s against a real etcd did fail, with "required revision has been compacted".

Fixed. etcd now keeps ten minutes, which is over three times what the largest records within the quota need at that rate. The same held-up read then succeeds. The cost is up to
twenty minutes of writes in etcd's file, which `room.py` still drops when the quota is near.

No test is kept, since it would have to wait for over two minutes. A return is still slow, and has not been seen to its end at full size. Checking as `following.py` reads, which needs no history,
would remove the limit and one of the reads.
