# Reading a move's memory ahead, at any size

**Problem.** A cut's root is written last, and ranks can only be rebuilt from the root. Until then the next node kept chunks in a cache of at most 4 GB, for 30 s, from one old node.
For a member of 138 GB the new nodes fetched 31 GB early, lost them, and fetched all 138 again. An earlier build of this design, whose code was not kept, had no such cache, and
beginning at the root cost it 11 of 84 s.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Where do chunks wait for the root? | Decoded, in the new ranks; or as they are, in the proxy | In the proxy, in the memory that the early launch's slots may use. Each is freed as its rank is filled, so the two together never exceed the image. A rank's mappings need its files, which only the root names. |
| For how long? | A fixed time; or the early launch's life | The launch's. It has the slots, so it has the memory. |
| Who calls whom? | The old node, told with the order to cut; or the new one | The new one. See below. |

So at first the ranks' own memory was **not** filled before the root. What that leaves is decoding, about 0.7 core-s/GB on all of a node's cores. It overlaps with the rest of the copy, which ends
after the write. From the root on, chunks go straight into the ranks, at most 128 MB ahead of them, and a process that waits for a chunk holds no turn that another could use.

**Wrong guess.** The first build kept the old direction, and passed its tests. In `benchmarks.wide_site move` the cards' counters then showed that the new site's hosts sent nothing until the
write had ended. The new pilot had started 2.5 s after the order to cut, which therefore named no next nodes. That is the usual case where a successor is not running yet.
Now an early launch names the former nodes, and each new node asks those that have its slots. They answer with all that they have written so far. That also follows ranks whose node
is split between two, of which one used to get everything.

With it the third leg runs beside the other two (`few-streams.md`). Its own share of the gain was not separated from that of the copy's repairs, which came with it.

## What it costs that the ranks are not filled before the root

Two moves of four ranks in `benchmarks.move`, with counters in the new node's proxy. Real processes on a loaded machine, one run each.

| | The link is the limit | The write is the limit |
|---|---|---|
| The image; held by the proxy when the root came, MiB | 1,026; 396 | 2,051; 2,056 |
| Fetched, MiB | 1,025 | 2,051 |
| The peak of the proxy and the new ranks together, MiB | 1,550 | 2,630 |
| The ranks stood still, s | 6.1 | 18.9 |
| What filling early could have saved at most, s | 0.05, from the count until they were full | 1.25, all of the filling |

No byte is fetched twice. The peak is the image and 0.5 to 0.6 GB, at both sizes: that is the bound of the pool of buffers and of the windows, and the pool is emptied once under 1 GB is free.
For the member of 138 GB, the new ranks once ran 3 s after the count, of 96 s in all. The next section has a later run.

So the overlap would gain at most 1 to 8% of a move, and it was not built then. [It has been since.](a-nodes-reading.md#filling-before-the-root) It needs each node to send its ranks' mappings and the place of each chunk's pages before the root, outside any manifest,
and a second way to restore that starts from those and is later checked against the root.

## Why the member of 138 GB ran 29 s after it counted

In a later run on separate machines its cut had its root after 56 s and counted after 59.5, but the ranks ran only after 88.8. Each of the eight new nodes needed 17.3 GB, and had 8 cores.
The figures are from their logs, and from samples of their cards and processors every 5 s.

| New nodes | Cores stolen during the copy | Received, MB/s | GB at the root; after it | Ready at, s |
|---|---|---|---|---|
| Five | 0 to 1.8 | About 300, the copy's pace | 14.6 to 16.3; 1.0 to 2.7 | 64 to 66 |
| Two | Up to 3.7 | About 240 | 13.0; 4.2 to 4.3 | 69, 71 |
| One | 2.6 to 4.2 throughout | About 200 | 10.7; 6.6 | **88.7** |

- **The tail is one slow machine.** It received for the whole 88 s, at much the same rate before the root and after it, and while the hosts were busy and idle. After the count its proxy used 0.9 of a core,
  and three cores were stolen. So we take its own end of the tunnel for the limit. That is not proved, since plain TCP is timed only by sender.
- **No byte came twice.** Each node received 17.3 GB.
- **Filling early would not have shortened this move,** since that node still lacked its bytes. On the five quick nodes filling took 6 to 8 s, or about 2.5 GB/s, and ended 5 to 6 s after the count.
  So with even machines the overlap would save about 5 s of 65.
- What would help here is to place fewer ranks on a node that receives slowly, or to replace it while the early launch waits. Neither is built.

## A restore at a third site

On separate machines, at an eighth of the main job's size, a node's ranks were mostly loaded in 1 to 5 s. For the five slowest restores that took 7 to 24 s, and equally long on all eight nodes.
Each had been placed at a site that held neither copy. Every chunk was then a request of its own to a server there, which searched the far site's servers for it. That search had been cheap while a chunk lay where
its hash said. Now the node names its missing chunks to its site (`Bring`), whose dealer copies them as for any other copy. If that fails or stalls for half a lease, the search runs as before.

Four readers of 64 chunks of 0.7 MB, with six servers a site on one loaded machine, twice each in turn:

| | Seconds | Stores' and gateways' core-s |
|---|---|---|
| A search for each chunk | 7.3, 5.7 | 14.8, 8.0 |
| One copy | 1.9, 2.0 | 2.7, 2.1 |

**The price of reading ahead.** Every early launch dials each of its former nodes, however small the job. Nothing is read ahead on a node whose slots are still taken.
