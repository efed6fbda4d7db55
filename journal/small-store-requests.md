# What a small job and a removal cost a store

**Problem.** A [cycle of 300 members](cycles-of-many-files.md) took 31 to 34 s beyond its programs, and removing one job among 4 million chunks took 1.6 core-s. The targets are 10 s and 1 core-s.
The figures for single changes are from a machine with a load of 50 to 70, one run each.

## A member

The profile was flat, with 45% in the kernel. Counting said more: each member caused 65 requests, of which 34 were a server's to itself, and 55 look-ups in the two indexes, each in a thread.

| Change | Both stores' core-s for a cycle |
|---|---|
| A server answers its own claims, pulls and reads with no socket, and a small call waits on the event loop | 50 members: from 4.7 and 5.6 to 3.9 and 4.3 |
| Small look-ups that wait together share one query, and tiny chunks are hashed on the loop | 100 members: from 9.5 and 9.9 to 6.8 and 7.0 |

The wrong guess was that the requests were most of the cost: halving them saved a fifth. A server that no longer heard itself also kept its own old list of servers, and so would call nothing lost. A test caught that.

Another test failed once because a source that was asked again for a cut chose *another* 64 MB to hash. It now remembers its choice.

**Not built:** confirming many roots in one request. The proxies now spend over twice what the stores do, and the analysis's join and start are serial, so the stores alone cannot reach the target.

## A removal

Its 24,000 rows lie on as many pages of the index by hash, and each page is read, logged and written back. But the server made 152,000 reads, since one commit's pages did not fit SQLite's default cache of 2 MB.
With 32 MB it makes 81,000, and a removal among 3 million chunks went from 2.0 to 1.4 core-s. Rows in packs are also deleted by one call, which was not timed apart.
**The target is still missed:** among 4 million it took 1.7 core-s, with the benchmark's own writes, at a load of 55. Writes waited at most 0.09 s then, but 0.3 to 0.6 s after a restart, and 0.5 s while the server did nothing.
Larger commits would share few pages, and writes would wait longer. An index by a short key would have a fifth of the pages, but needs a migration of every row.
