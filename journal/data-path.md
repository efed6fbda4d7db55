# Taking the store hosts off a move's path

**Problem.** The simulated heavy ensemble lost 38 hours because all of a site's storage passed its store hosts. Real nodes already wrote their cuts themselves, but the kernel's counts for one move
(`benchmarks/move.py`) showed 4.1 passes over storage, and 8 to 19% of the restore came through a server. The targets were 3.1 passes, 1.2 core-s/GB on the stores and gateways together, and a stand-still of 1.15 times the link's time.

**Roofline.** The promises need two synced writes and one crossing of the link. A preempted node is gone long before the link has taken its cut, so the source must also read it once: three passes. Two splicing
gateways cost at least 0.8 core-s/GB, a server that reads, hashes, seals and sends 0.55, and one that takes the copy 0.42. So 1.2 needs *both* stores off the path.

## Options

| Option | Verdict |
|---|---|
| Nodes read every large chunk from the file system | Kept. They had done so only for chunks whose manifest they had read, so all that was read ahead passed a server. Asking whether a chunk had arrived also made the server hash it. |
| The target server hands chunks to the next node from its memory | Not built. It saves the read, but puts the whole restore through the host. |
| The next node fetches what it likes | Tried earlier, and it overtakes the copies that the scheduler has put first: [early-launches.md](early-launches.md). |
| **The target server decides, and the next node fetches** | Kept. Urgency, windows, quotas and the pull's rounds stay in one place. |
| Nodes write into the server's own pack | Not built: several clients would write one file, which needs locks on a parallel file system. |
| The old node sends | Not built. It is released 0.3 s after its cut is stored, and keeping it would cost its slots for the whole copy. |
| Any other node of the old site sends | Not built. Its ranks would lose 0.6 to 0.9 s for each GB (`benchmarks/keeper_noise.py`), to spare a host that no longer limits the heavy ensemble. |
| Nodes seal packs, and servers use `sendfile` | Not built. Stored data would then need keys, and nobody would hash the source's copy. |

So the old node hashes each chunk, the source server reads, hashes and seals it, and the next node opens, hashes and writes it, and fills its ranks from the same buffer.

**What the second site's word rests on.** A server has always counted the hash that it took as a chunk arrived, before it wrote and synced it. Now a node of that site may take the same steps, on the same storage. The server then reads the pack's table from
its own mount, and compares it with the node's. The first site's copy is still read back and hashed by a server, so one sick node cannot spoil both.

**Faults.** A node that fails, leaves, or takes half a lease over an errand is dropped, and at most two seconds of its fetches are repeated (`tests/store/test_carrying.py`). The deterministic simulation's cuts are too small
to be carried, so with `--carry` its nodes offer to fetch every copy. In 300 such seeds they finished 1,255 packs, and no promise was broken. With nodes that wrote zeros instead, the checker complained in 6 of 12 seeds, and the other six carried nothing.
That also shows the limit: a write that is silently wrong at the second site is found only when the chunk is next read or hashed, as it always was with a server's own.

In a lab, two ranks of 200 MB moved at 25 MB/s under the promise checker, and one fault struck 0.7 s after the next node had begun to fetch. Each of these was tried once, and none broke a promise:
that node frozen, crashed, full or cut off from the stores; a server of its site killed, frozen, wiped or unplugged; that site's storage full; a source server killed; and a cold start of everything.
With 120 MB a rank nothing was carried, so no committed campaign with real processes reaches this path.

## Wrong guesses

- **That a node needs a manifest's chunks once it has read one of them.** A node's manifest names the chunks of all its small ranks, and libraries are shared, so one node of two fetched for both: 3.7 passes. The restore now says what it will read.
- **That a copy keeps its urgency.** It goes from rescue to restart once the job has stopped, and each has its own connections. The server took the copy back for a second while the nodes dialled again. They now borrow the old ones.
- **That the ranks being filled ends a node's work.** Its last pack is still open then, and would have been fetched twice.

## The link

The first run of 24 ranks stood still for 1.81 times the link's time. A log of every fetch at 200 MB/s, on a machine with a load of 70 to 90, showed stretches at 70 to 130 MB/s. One run each, of 1.4 GB:

| Change | Stands still | What the log showed |
|---|---|---|
| None | 11.0 s | The window had shrunk to two fetches, which were slow for reasons other than a queue. |
| Three times as much under way | 11.1 s | Losses, and streams that crawled for seconds. Gateways replaced BBR with Reno, the only other choice that the account had. |
| And every copy paced by the gateways | 15.3 s | No losses, but the rate took nine seconds to climb. |
| Or BBR for unpaced copies | 10.7 s, of which 2 were the wrong node's reads | About 170 MB/s throughout |

BBR and twice as much under way were kept. BBR also took an empty move at 200 ms from 2.1 and 2.5 s to 1.15 and 1.44. Where an account may not choose BBR, the system's default stays.

## Results

On a 32-core virtual machine without AVX-512, whose host was crowded. The core-seconds include the lab's network. Eight ranks of 750 MB on two nodes, at 1 GB/s and 20 ms, in turn:

| | Before | With carrying nodes, before the fixes above |
|---|---|---|
| Passes | 4.07, 4.09, 4.08 | 3.50, 3.58, 3.65 |
| Hosts' core-s/GB | 9.2, 8.4, 8.5 | 7.0, 6.8, 6.6 |
| Stand-still; the link needs 6.0 s | 16.0, 10.5, 13.0 s | 12.3, 10.8, 9.2 s |

With 24 ranks at 500 MB/s it was 3.02 passes and 5.9 core-s/GB: 2.6 for the source's stores, 2.4 for the gateways and 0.9 for the target's stores. **The target of 1.2 is missed.**

With the fixes, smaller moves were run first: four ranks of 340 MB on two nodes, at a load of 40 to 70.

| Link | Passes | Stand-still over the link's time | Hosts' core-s/GB |
|---|---|---|---|
| 100 MB/s | 3.18, 3.17, 3.12 | 1.16, 1.06, 1.06 | 12.6, 11.6, 12.2 |
| 200 MB/s | 3.20 | 1.19 | 10.4 |

The old code's hosts spent 11.2 core-s/GB on a like move at 200 MB/s, so carrying saves them little at this size. The likely causes, which were not traced, are some 170 new connections, and two messages to the server for each request of one chunk.

At `1a91917` the 24 ranks ran three times on an idle machine with a quiet host. The link needs 36.1 s. **All three targets are missed.**

| Stand-still | Half the disk, MB/s | Passes; of them, the new nodes' reads | Core-s/GB: source's stores; gateways; target's stores |
|---|---|---|---|
| 45.8 s | 2,294 | 3.22; 0.21 | 2.00; 2.16; 0.77 |
| 54.7 s | 1,398 | 3.23; 0.20 | 1.89; 2.13; 0.81 |
| 54.3 s | 1,427 | 3.21; 0.19 | 1.81; 1.93; 0.68 |
