# Freezing memory at a cut

**Problem.** The ranks should stand still for at most 0.5 s a checkpoint, while one node takes 7 to 12 s to store 4.3 GB. Something
must hold the memory as it was in the meantime.

All three designs were built, and timed with `benchmarks/checkpoint.py` on a quiet 32-core machine: 16 ranks of 256 MB that rewrite all
of it every 0.09 s. Three runs of two cuts each; fork and buffer alternately, and staying parked in an earlier sitting.

| Design | Pause, s | Longest step's excess, s | Lost in all, s (median) |
|---|---|---|---|
| Stay parked | as long as the store | 6.8 to 12.0 | 6.9 to 12.0 (8.9) |
| Fork | 0.12 to 0.17 | 0.16 to 1.26 | -0.43 to 2.18 (1.08) |
| **Kept buffer** | 0.25 to 0.39 | 0.25 to 0.39 | -0.07 to 2.64 (0.86) |

The buffer's stall meets the target in every cut. The total does not, and cannot tell fork from buffer. We had guessed that the freeze
would be the whole cost. But these ranks use up the machine's memory bandwidth, storing beside them took 11 to 25 s (7 to 12 with the
ranks parked), and over such a window a 5% drift in step time is a second either way. The store server ran on the same machine, which
it would not at a site. We did not separate drift from real interference.

Four such ranks store in 2 to 4 s, so the window is short enough to tell the designs apart. Alternately, nine cuts each on a busy
machine, fork lost 0.12 to 1.36 s (median 1.02) and the buffer -0.10 to 0.54 s (median 0.21). That and its bounded stall chose the buffer.

Two earlier sittings gave no figure for fork or buffer: their time limits assumed a store several times faster.

The fork design is `alternatives/freeze-by-fork.patch`. Besides its cost it cannot freeze shared memory or `MADV_DONTFORK` regions,
and its extra memory is taken at a moment that nobody can plan for. Staying parked is kept for when it costs nothing (a planned move
throws later work away) or is the only way (the node cannot spare the memory).

## How to copy

256 MB into a `memfd`, one run on a busy machine:

| Way | First time | Later |
|---|---|---|
| The rank calls `pwrite` (chosen) | 125 ms | 40 to 76 ms |
| The rank maps the buffer, copies, and unmaps it | | 61 to 65 ms |
| The same, with the mapping kept | | 13 to 20 ms |
| `process_vm_readv` into huge pages | 658 ms | 51 to 66 ms |

A kept mapping is fastest, but it doubles the rank's resident size, which queues enforce limits on, and the proxy could not take
the memory back between cuts. `pwrite` also steps over unreadable pages where a copy would fault, and needs no right to trace.

## The pause was not the copy

With 64 small ranks the pause was 0.6 to 0.9 s, of which the copy was 0.07. The rest was describing the processes: 12 ms a rank,
although a lone thread needed 6. The kernel gives `smaps` a page at a time, and 64 threads queued for the interpreter after each read.
One `readv` with 2 KB pieces gets it all. With that, `bytes.translate` in place of numpy for the page map, and one `stat` of each
library for all ranks, 32 ranks took (busy machine, three cuts each):

| Threads | 1 | 2 (chosen) | 4 | 16 |
|---|---|---|---|---|
| Seconds | 0.10 to 0.12 | 0.09 to 0.13 | 0.15 to 0.16 | 0.17 to 0.18 |

## What is not stored

A rank with 1 MB of state had an image of 4.2 MB in a job of 256 ranks, and more in wider ones: MPICH's pools, and a page for each
peer, with hardly a word set in each. Dropping zero pages misses those. zlib at level 1 shrinks them well, but managed 35 MB/s on a chunk
that also held real data, far below the store. A bit for each word, and the nonzero words after it, runs at 1 to 12 GB/s a core, and a
sample of 1 word in 257 lets dense data pass untouched. The job's checkpoint fell from 1,064 to 463 MB, of which 256 are its state. A
synthetic field with 30% land shrinks to 0.71.

Unchanged pages are found by hash, so they cost the copy and the hash but no transfer. Soft-dirty bits would save those too, but our
kernel is built without them, and our target program dirties everything anyway.

## Shortening the pause, and what follows it

16 cores of a busy machine; [store-throughput.md](store-throughput.md) has the store's side.

| Change | Pause |
|---|---|
| Before: the first cut takes the buffers' page faults while parked (4 ranks of 512 MB) | 0.46 and 0.54 s |
| The proxy allocates them before it parks the ranks | 0.20 and 0.26 s |
| A rank copies while the next is being described | 0.15 s; 0.21 to 0.25 s for 16 ranks of 256 MB |

`fallocate` was chosen over writing zeros because it changes no contents: an allocation that is cut short may overlap the copy.

After the pause, storing costs the node 1.3 to 1.6 core-seconds a GB, so about 6 for 16 ranks of 256 MB. With spare cores the ranks lose
only memory bandwidth to it: 8 such ranks on 16 cores lost -0.04 to 0.30 s in all. With 14 ranks on 16 cores, which the store server
shared too, they lost 1.2 to 1.4 s, since a step waits for whichever rank was interrupted. Spread perfectly over 16 cores, 6 core-seconds
would still be 0.37 s on top of the pause. So on a node with no spare core the target needs half the cost per byte, and two thirds of
that cost is the four passes over the data: read, hash, seal and send. Mapping the buffer to save the read was slower.

Two attempts to time 16 ranks with the server on other cores gave -1.7 to 1.6 s: those cores were overloaded, storing took 10 to 17 s, and
the ranks' pace drifted by more than the figure sought.
