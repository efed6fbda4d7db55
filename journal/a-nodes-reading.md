# Why a new node read on three cores

**Problem.** In the move of 138 GB, a new node kept only three of its eight cores busy, at about 10 core-s/GB, and needed 6 to 8 s to fill its ranks.
`benchmarks.node_move` is one node's share of such a move, with real processes. "Idle" is a virtual machine that ran nothing else, with the commits in turn three times. "Loaded" is one with two to four runnable threads a core.

## The roofline

Core-seconds for each GB, on a loaded machine without AVX-512. The proxy's rows are from `perf`, and the rest from each call's thread time.

| Reading ahead | | Filling | |
|---|---|---|---|
| The kernel's copy from the socket | 0.1 | Decoding raw pages, with their fingerprints | 0.15 to 0.25 |
| AES-GCM | 0.29 | The rank reads the window | 0.27, or 0.14 from huge pages |
| BLAKE3 | 0.30 | Python and its threads' turns | 0.2 to 0.3 |
| Python and its threads' turns | 0.25 | | |
| The first touch of the memory | 0.4 to 3.5 | The first touch, once more | 0.4 to 0.7 |

On the separate machines, 4.3 of the 10 core-s/GB were their tunnels. The proxy used 5, of which we take 3 for the first touch, since the host backs a virtual machine's memory only then.
The job's own start paid 4.7 for the same bytes. **So there was little work to remove.** We had expected copies and Python, and found waiting.

## What was changed

| Change | Gain by itself |
|---|---|
| **New buffers are mapped 64 MB at a time, without the interpreter's lock.** `mmap.madvise` keeps that lock while it waits for other threads' page faults, of 6 ms each. | Loaded, six threads on fresh memory: the lock was taken 89% of the time, and they did 0.71 to 0.76 GB/s on 2.4 cores. One large mapping gave 1.4 GB/s, and this 1.1. Where the host has backed the memory, nothing: 2.5 to 2.8 s for 6.4 GB, against 2.7 to 2.9. |
| The same, but a mapping for each buffer | Lost: 0.53 GB/s. The threads then wait for the kernel's lock instead. |
| **A chunk that is at hand needs no turn to fetch,** and its vectors are worked out for the whole process at once. Each process asked for 12 of the node's 32 turns, so three were filled at a time. | Idle, 6.4 GB: 2.8, 3.0 and 3.9 s became 2.3, 2.3 and 2.4. |
| **Windows of huge pages** for large ranks, in cuts too | Loaded, alone: 0.27 to 0.14 core-s/GB. Two of four trials met fresh memory, and took 0.5. |
| **A large rank is filled before the root** | See below. |

**Not built: raw pages straight from the chunk into the rank.** It would save 0.15 to 0.3 core-s/GB, and only for memory that does not compress. `process_vm_writev` needs the right to trace, so both ways would have to stay.
It names its target by a pid, which may be another process's by then. And a page would lie in the memory of the proxy's socket, and not of the rank's.

## Filling before the root

With the first two changes, a move of 138 GB on separate machines took 85.8 s, or 1.98 times plain TCP. The new nodes kept up, and the tail was an old node with 3 cores stolen.
Four new nodes had all their chunks 20 s before the count. They then took 4 to 7 s, since ranks could only be built from the root. [An earlier estimate](reading-ahead.md) had put that at 1 to 8% of a move, and left it.

| Option | Verdict |
|---|---|
| Decode into a staging area of the restorer, and move the pages with `mremap` | Each run of pages would stay a mapping of its own, and huge pages would be split. |
| Send each chunk's places with its name | A second format for what an image says already. |
| **Send a rank's whole image once its pages are put** | Chosen. The next node maps only the private memory that needs no file, and the usual restore goes on from there. |

The early image is never trusted. The root's must be equal to it, and the memory is checked against the root's checksum as before. `pilot/image/head_starts.py` has the rules.

| Idle, 64 ranks of 96 MB on 8 cores, seconds | Reading ahead | After the root |
|---|---|---|
| Before, and without the windows of huge pages | 4.7, 3.0, 2.9 | 2.7, 2.1, 2.2 |
| With both | 4.4, 4.5, 4.8 | **0.60, 0.56, 0.63** |

The work is the same, and is done earlier. So where the node itself is the limit, as on this loopback, the sum does not change.
The next move of 138 GB, at `9cb9740b`, took 64.4 s, or 1.40 times plain TCP, and its ranks ran 2.5 s after the count. That is one run, on other machines, and with changes to the stores as well.

**What it does not help.** An old node encodes at most 16 stretches of 256 MB at a time, in the ranks' order, so the last few ranks are announced just before the root. A node with a single large rank gains nothing,
unless another node or the copy is later still. Ranks under 32 MB, and ranks of several processes, are filled after the root.

**What it costs.** Each large rank's restorer is started by itself, in about 10 ms. After a cut that fails, the filled pages stay until the early launch ends, and count against the same three quarters of the node's memory as the chunks did.

## Small ranks

A restore of 64 ranks of 1.4 MB costs the proxy 0.6 to 0.75 core-s, and the ranks 0.5 to 0.7. The profile is flat: no function of the proxy has a tenth. On separate machines it took 0.6 to 3 s, by how much of the machine was stolen.
Fetching the chunks beside the software, and not after it, could save up to 0.7 s of a move without an early launch. It needs the images to be read twice, or before the part that reads them exists, and was not built.
