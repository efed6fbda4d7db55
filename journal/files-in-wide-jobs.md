# File changes in a wide job

**Problem.** A file for each rank took 2 to 5 s on 128 nodes, and the first node's proxy grew to 650 MB. The hub wrote each batch to every node as a message of its own, with the bytes of every file up to
16 KiB, and sorted all nodes at each report. Every node then made every file on its disk. Reading the code showed a worse law that no run had met: each node told all others when it had dropped a removed file.
For one set of 30,000 restart files on 470 nodes, that is 14 million changes for each node to apply.

## What must reach every node

A rank sees every change that came before it, with no call to the proxy in the usual case. So a node must at least know *that* a name exists. It needs neither the bytes nor a file on its disk.

| Option | Verdict |
|---|---|
| A node subscribes to directories | All ranks write into one directory, so all would subscribe. |
| Messages stop waiting, and a node catches up at its next file call | The benchmark's barrier would be instant, and the next dump would pay for the last. No work is saved. |
| Only the first node knows the names, and others ask at each miss and creation | A round trip for each new file, 20 ms between sites, and 30,000 questions to one Python process. The cut could no longer check that the nodes agree. |
| **Names and sizes go to all along the tree. Bytes and files go only where they are used** | 86 bytes and one record for each file and node. |

Only the last was built. It has three parts.

1. **The tree** (`coherence/relay.py`). The first node still sets the order, so stamps and the token are as they were. A node has at most 17 connections within its site, and a batch crosses to another site once. All notes that are
   waiting go as one message. Reports are summed up on the way as the slowest node and the second slowest count, since a node's own batch settles without its own report. A drop goes up once a whole subtree has made it.
   The stream has its own connections, and not those of the gang's barriers, because it must keep its order through a reconnection.
2. **No bytes travel unasked** above 8 nodes. Up to that width they still do, which halves the time of small files on two nodes ([figures](files-architecture.md)). The 8 was not tuned.
3. **[Deferred files](deferred-files.md).**

## Figures

Real processes: `benchmarks/many_files.py ranks --nodes 128 --slots 8`, on one idle machine of 32 cores, three runs of three dumps each, old and new in turn.

| 1,024 ranks | `1a066e9c` | `0c0780a3` | Target |
|---|---|---|---|
| A file of 4 KiB for each rank, and a barrier | 1.68 to 2.20 s, and once 5.07 | 0.25 to 0.33 s | 0.5 |
| The busiest proxy meanwhile | 1.3 to 1.9 core-s, and once 4.2 | 0.11 to 0.22 | |
| All proxies, of which about 2 core-s are idling | 24 to 35 core-s, and once 54 | 7.6 to 8.7, and 18 in the second dump | |
| The largest proxy | 468 to 667 MB | 77 to 90 | |
| **Each rank reads a far rank's file** | 0.05 to 0.07 s | 0.27 to 0.29 | |
| **One rank lists all 3,072** | 0.05 to 0.07 s | 0.22 to 0.26 | |

The last two rows are the price. The second dump costs about 10 core-s more than the others on both commits in most runs, and was not profiled. The three parts were not timed apart.

**470 nodes** were not run as real processes. The relays of such a gang are tested without sockets. One real node was given the 1,880 batches of 30,080 new files: it received 2.6 MB and took 0.8 to 0.9 core-s, on a
busy machine. That is 28 µs a file, all of it in the Python model. The floor for this design is decoding, at about 1 µs.

## What still grows

- Each node's model has every file, and each cut makes a record of every new one there.
- `mkdir`, `rename`, `unlink` and `O_EXCL` need the token, which visits the nodes one at a time. Every node makes every directory.
- A claim on a file is remembered by all nodes until it is recalled or the file is gone.
- A lock's probe is answered by every node, and the answers are not summed up.
