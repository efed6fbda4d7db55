# A node uses few servers, and each takes blocks as it is free

**Problem.** A node placed each chunk by its hash. So every host got an equal share and the slowest set the pace, the writer's window filled with
that host's chunks, and every node dialled every server. On separate machines, hosts that could carry 51 to 307 MB/s each took 28 to 31. With plain
TCP on the lab's cards, two to four streams a node that take blocks as they are free need 1.1 times the cards' limit, and 1.2 with a slow host.
Equal shares need 1.3 and 4.7.

All figures below are from real processes on one machine of 32 cores that others loaded to between 45 and 130, and from one run unless said otherwise.

## Writing (`store/streams.py`)

| Question | Options | Chosen, and why |
|---|---|---|
| Which servers? | By the node's place in its gang; or at random | At random, once for each proxy. Gangs of different jobs would have to agree, and a server that proves three times slower is left for the next anyway. |
| How many? | Always four; or by size | 1 up to 4 MB, 2 up to 32 MB, 4 up to 1 GB, and then 8. A dial costs both ends 7 ms, as much as several MB. |
| When is a request repeated? | After a fixed time; or on evidence | Only by a server that has nothing to do and has finished a request of this write, after twice the usual time. A cut that waits for its turn is late at every server, and a fixed time would send it twice. |
| Is the site asked whether it has a chunk? | Always, as before; never; or by kind | Not for memory, nor for under 32 KB. For the rest, one `Locate` and a `Claim` at the holders. Packs never asked. |
| Uploads | Streams too; or by hash | By hash. A long way needs many streams, and the same input mostly comes again. |

The first two and the last were reasoned out, and only the chosen side was built.

`benchmarks.wide_site move` has 16 nodes of 64 MB, and 8 hosts a site with cards of 10 MB/s. The cards need 13.4 s, or 14.9 with one host at a fifth.

| Step | The write alone, s: equal hosts; a slow one | Written, over the state | The whole move, over the limit |
|---|---|---|---|
| `deaa6be6` | | | 3.4; 9.9 |
| Streams, with copies still placed by hash | 20.2; 18.5 | 1.30; 1.03 | not noted; 7.3 |
| Later repeats, and libraries last | 16.6; 18.1 | 1.11; 1.07 | 5.6; 6.2, with two faults of the copy |
| The copy mended, and new nodes that ask (`reading-ahead.md`) | about 15; 17 | 1.08; 1.02 | 1.58; 1.67 at a load of 45, and 1.84; 1.78 at 130 |

**Wrong guess.** The 30% of extra bytes were blamed on repeats, which then came after 1.5 times the idle server's last request. But the cut's size showed
that each node names 18 MB of libraries, and all sixteen asked for them at the same instant and found nothing. Now a gang's first node writes its libraries
at once, and any other node with more memory than libraries looks for them after its memory is stored. That includes a job of one node: a storm of sixteen such jobs wrote 1.3 times their state too. Both changes were made together, so their shares are not known. The libraries can explain all of it.

**What stands between 1.6 and the target of 1.4.** The cards' counters, read every two seconds, show each of the three legs at 9 to 10 MB/s a host for as long as it lasts.
But a chunk of 4 MB is stored before it is passed on, which starts the copy 2 s after the write. The new pilot starts 2.5 s after the order and takes 3 s
for its software, so the last leg starts 5 to 6 s late, and cannot catch up on cards that are full. At a real card's rate a chunk takes milliseconds.

**A loss that was found and mended.** A request first carried what its server had taken in 0.25 s. Where a commit takes that long, requests never grew past one
chunk. A cut of 1.6 GB to a single server on a busy disk took 9.1 and 5.3 s, against 5.2 and 3.7 before streams. With a second, or an eighth of the write's age,
and no limit at a site of one server, 1.2 GB took 4.2 and 6.0 s against 4.1 and 6.7. On an idle machine `benchmarks/store.py` never showed it: 0.30 to 0.37 s against 0.36 to 0.42, in three runs each.

**The price.** A chunk may lie on two servers of a site until an audit. A cut that is written again in full, with the same bytes, takes its room again.
Tests that count files turn repeats off (`changed-tests/`).

## Reading (`store/locating.py`, `store/batched_reads.py`)

A reader asks one server about all the chunks that are wanted at the time, with up to 256 of each one's neighbours in its manifest. It then sends each holder up to
three requests of 16 MB, or twelve of 4 MB over a long way. The answer is a hint: after any miss the old search runs, and only that may say "lost".
64 chunks that one node wrote take one question, and one request for each holder.

A node that waits for a copy used to poll every server. The first `Locate` only moved that polling to one server, and the stores took 59 to 89 core-s/GB in the move above.
It now follows the log of the server that deals the copy. A restore at a site that has to fetch it all (`benchmarks/store.py`, idle machine, three runs each)
took 2.7 to 3.4 s, against 3.0 to 4.1.

## What a node's start and restore cost

`benchmarks.node_start`, in core-seconds. Neither has changed with this design.

| | Proxy | Ranks and their parent | |
|---|---|---|---|
| Start 64 ranks of 0.5 MB | 0.2 | 1.5 to 2.1 | Mostly `MPI_Init`, and polling in its barrier |
| Cut them | 0.9 | 0.1 | |
| Restore them | 0.9 | 0.6 to 0.8 | The proxy's part is mostly round trips to the restorers, and changes of thread |
| Restore 3 ranks of 512 MB from a shared file system | 1.5 | 0.7 | |

- **1,024 ranks on 8 cores need 3.5 to 4.5 s to start,** and a ninth of that is the proxies'. Nothing worth cutting was found there. On a node with a core for each rank it does not show.
- **A restore as fast as DMTCP's was not reached,** and DMTCP was not run again. Of 1.5 core-s/GB, 0.30 hash the chunks, 0.26 decode and fingerprint the pages, 0.42 are the kernel's work in the rank,
  and the rest is Python and the proxy's system calls. DMTCP does only the third, and checks nothing. Decoding in the restorer, straight into its pages, would save the copy through the
  window, about 0.25. That is C in every restored process, and was not built.

## What the question had done besides

The `Claim` before each write also hashed the copy that the server had. Without it, a server that was sent a chunk which it held threw the new bytes away, on the word of a hash up to six hours old.
A cut that was written again in full, because silent damage had been found, so kept the other damaged chunks, and a simulated job lost 92 steps. A server now reads its copy before it discards a proven one.

Second copies also showed that an audit spared garbage that lay on two servers, since hashing the copy that was to stay counted as a use.

## A verdict that came too early

With cuts on one server each, `test_collection_under_kills.py` once said "no site has a whole copy". The first guess was that a collection had given up the second copy which carried the hold.
But the chunk's row had been in its server's index throughout. The search had left out a source that failed a fetch while it went on, and counted only earlier failures as doubts.
