# What a gigabyte costs on its way to two sites

**Problem.** One node stored 0.2 to 0.65 GB/s. A cut took twice as long as the disk needed to reach two sites, and a planned move met
its target by a few per cent. Hashing and sealing could not be the cause: each runs at 5 GB/s on one core.

All figures here are from real processes on 16 cores of a busy 32-core virtual machine, and from one run unless a range is given.

## The stages alone

| Stage | Core-seconds a GB |
|---|---|
| Copy into memory that has been touched before | 0.10 to 0.12 |
| Copy into fresh pages | 0.7; **3.8** if the hypervisor has taken them back, as it does 2 s after they are freed |
| BLAKE3; AES-GCM, each way | 0.21; 0.18 |
| A file and an `fdatasync` for each chunk, through the page cache | 0.8 to **5.6**, by the same rule |
| The same with `O_DIRECT` | 0.25 |
| Reading with `O_DIRECT` | 0.06 |

So the work is cheap and the memory is dear. Every stage allocated a new 4 MiB object, and the page cache took a new page for each
page that it wrote. `tmpfs`, which had been chosen as a fast disk for the benchmarks, is the worst case: 3.7 s a GB in `writev`, and
0.8 GB/s for the whole machine. The benchmarks now use the disk.

## What was tried

| Design | Result | Kept |
|---|---|---|
| A pool of buffers, and `O_DIRECT` | Alone, **no gain** at two sites: 2.09 times the floor | Yes |
| One offer for each round trip, in place of a hint for each chunk; as few streams as fill the link | With the pool, 1.33 times; the cut of 2.1 GB at 500 MB/s went from 6.66 to 5.97 s | Yes |
| No reference cycle in `Fleet.spread` | The proxy's page faults fell from 64,000 to 800 a GB, and its system time from 2.3 to 0.8 s | Yes |
| 32 messages in flight, not 16 | 0.73 to 0.95 GB/s against 0.56 to 0.71, three cuts each | Yes |
| Hashing in the thread that reads the chunk | Not timed apart | Yes |
| Keeping a chunk in memory until the second site has fetched it | Not timed apart; it saves a read from the disk and a hash | Yes |
| 97% of the link when no job spans it | 0.35 s of a 4.3 s copy, by arithmetic | Yes |
| Mapping the image's buffer in place of `pread` | 0.38 to 0.42 s a GB with the hash, against 0.29 to 0.44 | No |
| One large file in place of a file for each chunk | 0.67 s a GB on the clock, against 0.62 to 0.70 | No |
| Writing over old files in place of new ones | 0.36 s a GB. It helps no first cut, and is probably the hypervisor's sparse disk | No |
| Several processes for a writer or a server | Not built: with the disk taken out, one of each carries 1.2 to 1.45 GB/s, which is more than the disk here | No |

The first wrong guess was that the pool would be enough. `perf` then showed 18% of all time in waking threads, and TLS handshakes on the
servers' event loops. A hint for one chunk caused up to twelve calls, each call under way needs a connection of its own, and a
connection through two gateways takes 0.17 to 0.2 s and three handshakes. The copy spent its first two seconds opening connections.

The second was that the pool worked. `spread` had a nested function that called itself, which is a reference cycle, and the cycle held
the message's chunks until the next garbage collection. So the pool ran empty and mapped new memory. Only the count of page faults
showed it; the benchmarks now print that, and a test runs with the collector off.

A buffer goes back to the pool when its last view has gone, not by a call. An explicit release would be a little cheaper, but a cancelled
cut leaves threads behind that still read their chunks.

## Where the time goes now

| Core-seconds a GB | Proxy | Own site's server |
|---|---|---|
| Read the buffer; receive | 0.28 | 0.17 |
| Hash | 0.22 | 0.21 |
| Seal; open | 0.25 | 0.20 |
| Send; write with `O_DIRECT` | 0.26 | 0.25 (alone, from above) |
| Python | 0.34 | 0.41 |
| Waking threads | about 0.2 | about 0.35 |

Of a cut of 2.15 GB over 500 MB/s and 20 ms, which took 5.09 s: 0.2 s until the first chunk leaves, about 0.3 s for connections and TCP's
slow start, 4.45 s on the link, and 0.15 s to confirm and commit. Opening the connections while the ranks are being parked then took three runs from 5.14,
5.20 and 5.33 s to 5.04, 5.10 and 5.49 s, which is within the noise, although the second site had half as many chunks again after 0.7 s.

## 10 Gbit/s is still missed

One writer, four servers a site, 2 GiB; the link alone needs 1.72 s. With all of the above it took 2.9 to 3.9 s, **hardly better than the
baseline's** 3.65 to 3.76 s, although the servers spent less than half the processor time. Both sites share one disk, whose rate doubled and halved
from one minute to the next. One run each:

| Guess at the limit | Trial | Two sites |
|---|---|---|
| The chunks' flushes | No `fdatasync` | 4.80 s |
| The index's flushes | No sync of the index or directory | 4.10 s |
| Reads for the copy, or too little in flight | 1 GB kept in memory, and 64 messages | 4.01 s |
| The writer's copy | Chunks hashed beforehand | 3.02 s |
| The lab's limits inside a site | Those lifted as well | 2.88 s |
| The disk | Chunks hashed beforehand, and the second site writes nothing | 2.45 s |
| The disk's cost for each scattered page | The pool in huge pages | 2.46 and 2.52 s; the own site at 1.04 and 1.25 GB/s |

The whole link and warm connections (`--free-link`) did not help either: 3.48 and 3.78 s. So it is the disk, and what it dislikes is a direct write of 1,024 separate pages. Huge pages are
`alternatives/pool-in-huge-pages.patch`, against commit `97b80f1`. They still missed (1.43 times), and they made the first cut of
`benchmarks.durable` slower: 5.50, 5.50 and 5.67 s against 5.03 s between them. The likely cause, which was not traced, is that a new huge page is always
one that the hypervisor has taken back. On a host with no hypervisor, or with pools filled during the warm-up, they should win. Faulting them in
under the interpreter's lock stalled the writer's event loop for 32 ms at p99; the patch avoids that.

## Silent hosts

A host that vanishes sends no reset, so each process that needed it waited half a lease, and a submission passes through three such
processes in turn. `benchmarks/silent_store.py`, three submissions each: 10.6 to 21.4 s with a server of the first site lost, and up to 11.4 s
with one of the second.

A shorter timeout would break calls that are slow for good reasons, such as a copy. Sending each write to two servers would double the
bytes. Instead a call that has heard nothing for 0.5 s probes the server, then probes again on a new connection, and gives up only if
both go unanswered and it has another choice. The same submissions take 3.2 to 5.7 s and up to 3.5 s, of which 1.2 to 2 s is their usual time.
At first cuts were as impatient. On 2-core machines whose proxies were starved for 2 s at a time, that failed two cuts with no fault at all:
the caller blamed the server for its own absence, and closed its idle connections as well. Now the wait counts only time in which the caller
ran, cuts wait as long as before, and an upload goes back to a quiet server before it fails. Searches for over 256 chunks stay patient, since a wrong verdict there would copy gigabytes again. A server that was given up on counts as out
of reach, never as having answered, so it cannot make data seem lost.
