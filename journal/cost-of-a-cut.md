# What a cut costs a node, and where that went

**Problem.** With no spare core a cut lost 0.41 s of four ranks of 256 MB, against a target of four copies of memory, and the proxy spent
1.0 core-s/GB against a limit near 0.2. The first figure had 0.3 s of noise, and neither had a ledger.

Everything here is from real processes on a quiet 8-core AMD EPYC virtual machine. Its limits drift by a third between minutes, with its neighbours.

## Measuring it

The old figure was a median of nine windows of 2.5 s, less their steps at the pace of the 2 s around them. The ranks use up the memory's bandwidth, so
their pace drifts, and a few percent of a long window is the whole effect. Now the window ends 0.1 s after the cut is stored, the pace comes from
half a second on each side, and the figure is a mean with its standard error. Windows without a cut give 0.00 ± 0.01 s.

That still left ±0.02 to 0.08 s, so a second mode has the ranks compute in registers most of the time. It gives ±0.01 s from six cuts, and it
showed the gain from binding threads, which the first mode had hidden.

For a while we compared means that included the second cut. This machine gives free huge pages back to its host, so a fresh one costs up to
6 s/GB, and allocating the buffers spilled over into that cut. The benchmark now reports the first cuts apart.

## The ledger

Core-seconds for each GB, with ranks that use up the bandwidth. The first column is from `perf`, the second from each function's thread time.

| Step | Before | After | Alone on an idle machine |
|---|---|---|---|
| Read the buffer, fingerprint and probe | 0.27 | 0.16 | 0.09 |
| BLAKE3 | 0.18 | 0.16 | 0.11 |
| Direct write | with the next two rows | 0.05 | 0.02 |
| Python, numpy and libc, the pause's describing included | 0.22 | 0.06 | |
| Wake-ups, page faults and the rest | 0.18 | 0.07 | |
| All | 0.66 to 0.87 | 0.49 to 0.54 | |

What is left is the memory bus. While four cores copy, a copy costs 0.19 core-s/GB instead of 0.05, and the ranks of this benchmark do nothing
else. They also empty the caches between two chunks, so the few lines of Python for a chunk take about 0.3 ms. With ranks that compute, the same code
costs 0.34 to 0.43.

An earlier sitting, at `f6db8ea`, lost 0.16, 0.20 and 0.19 s where one copy took 0.05 to 0.055: within the target of four copies, which the last sitting missed in two runs of three.
To get clearly below it, the pass would have to run in the parked rank instead of the copy, as the prototype's did. That lengthens the pause, and processes
from the first release cannot do it.

## What was tried

| Change | Gain | Kept |
|---|---|---|
| The buffer in huge pages | The rank's `pwrite` 0.122 to 0.069 s/GB, the proxy's `pread` 0.081 to 0.057. The pause fell from about 0.075 to 0.05 s | Yes |
| One thread encodes, hashes and writes up to 16 chunks, without the event loop; the page table is reused in place | Together 0.82 to 0.66 core-s/GB in runs under `perf`, and 1,900 page faults a GB to under 450. Not measured apart | Yes |
| Each such thread bound to one core | Lost time 0.261 ± 0.012 to 0.175 ± 0.008 s | Yes |
| BLAKE3 on each 256 KiB while it is in the core's cache | 353 ms against 347 for a cut; alone, 0.220 against 0.214 core-s/GB | No |
| Encoding from a kept mapping, with no `pread` (`alternatives/encode-from-a-mapping.patch`) | 0.48 and 0.50 against 0.54 and 0.52; with computing ranks 0.40 against 0.34 | No |
| A mapping for each 4 MiB | 0.055 s/GB with huge pages, against `pread`'s 0.057; without them 0.170 against 0.081 | No |

**Huge pages.** Shared memory has them off on nearly every system, but `MADV_COLLAPSE` ignores that setting. It needs Linux 6.1, and a mapping at a
round address. The mapping lasts only for the call, so the proxy's resident size stays small. Older kernels keep
small pages and their costs.

At first a new buffer was allocated in huge pages at once. On this machine the 2 s allowed for that ran out at a third of a gigabyte, and a first cut of 1 GB a rank
paused for 3.0 s. With small pages first and huge ones at the next cut, it paused for 2.7, 2.4 and 1.2 s, and the first release for 2.6, 1.6 and 1.4. We take that pause
for the host's backing of fresh memory, and did not profile it. On 32 cores, before the first release, the same cut with 16 ranks counted after 1.15 to 1.21 times its floor.

**Binding** was the surprise. We had assumed that lost time is the pause plus the proxy's CPU over the cores, which came to 0.18 s, not 0.26. But ranks
wait for each other at every step, so each step loses what its unluckiest core lost. Threads are bound only where the job has most of the proxy's cores.
Elsewhere the scheduler does better, since it can find a free one.

Leaving out the writes altogether was meant to show the host's share of the bandwidth. The benchmark then failed at its restore, before it printed a loss.

Without AVX-512 the proxy was measured by hiding those flags from BLAKE3 while it chose its code, and by `codec.use_at_most`. The library that hides them from
a job cannot be loaded into the proxy, since it would translate the park signal.

## The pause of small ranks

Four ranks of 1 MB stood still for 25 ms against the first release's 22. A timeline of medians, in ms from the order, with the probes' own cost:

| | Two describing threads | One |
|---|---|---|
| All parked | 2.0 | 2.2 |
| `smaps` read, for all at once | 4.9 | 4.7 |
| All described | 16.4 | 14.1 |
| CPU spent describing | 10.1 | 6.7 |
| Last copy done | 17.6 | 15.2 |
| Free memory looked up | 18.5 | 16.1 |

A description makes about a hundred small system calls. With two threads the interpreter's lock changed hands at each, and a descriptor took 2.7 times
the CPU. An earlier trial of one thread, on a busy machine, had shown nothing. The look at free memory was needless when no buffer grows.

That gave 10.1 to 12.3 ms against the first release's 12.7 to 13.1, but a later sitting found the two level. So the proxy now goes on as soon as the last process has
parked, not at its next retry (1.1 ms), and reuses what it worked out for libraries' unchanged mappings (describing 6.7 to 3.6 ms, partly from fewer probes and from
parsing `smaps` earlier). Since then it has been shorter in twelve of twelve pairs of runs, on two machines.

One thread would also have listed every rank's pages in turn, at 8 ms a GB: 2 s for 128 ranks of 2 GB. So large regions are listed beforehand, by many threads.

## The share that is stored

The earlier 0.31 for MITgcm and 0.57 for Veros were from basins with no land. The prototype's set-ups were not kept, so we made them again from its description.
Both take the bathymetry, hydrography and forcing of MITgcm's 4° global tutorial, interpolated. They came to 605 MB on 4 ranks and 445 MB on 2, against the prototype's
600 and 394. The product then stored 0.263 and 0.311 to 0.316. The codec alone, on dumps, gave 0.246 and 0.308; we take the difference for pages that are written again
to free old chunks, and the models' logs.

| On the changed pages of those dumps, as a share of what the codec stored | MITgcm | Veros |
|---|---|---|
| The best kind for each page, instead of a probe | 0.992 | 0.993 |
| Also quadratic and cubic predictors, plain differences, and words two and three back | 0.987 | 0.983 |
| Equal pages stored once | 0.999 | 0.986 |
| **Code bytes that repeat stored once** (built) | **0.931** | **0.948** |

We expected better predictors to be the gain. But the low bytes of a model's doubles are noise to any of them, while the 256 code bytes were a ninth of a record.

## Restores

The ratio of 1.65 between a restore after 1,000 checkpoints and after one came from a busy machine. A quiet one gave 1.04, 1.35, 0.97, 1.00 and 1.22, so the
two are now restored in turn, which cancels drift: 1.14, 1.21 and 1.15. Of the 15 to 23 ms more, 2 to 7 were the files and the rest the processes. An old
checkpoint has 14% more bytes, and its pages lie in short runs, each of which took the restorer two system calls. One `preadv` for each window does them all.
Run side by side, that gave 1.12 and 1.16 against 1.21 and 1.25. Its first three runs gave 1.37, 1.45 and 1.11, while even the young restore took half as long again
as before or after; we take that for the machine's neighbours.

Reads were paced at 2.5 GB/s by a wrapper around `read_range`, in place of a link.

## Many small ranks

With 64 ranks of a few megabytes, a proxy's time goes into threads that take the interpreter's lock from each other. These are core-seconds of one proxy in
`benchmarks/wide_gang.py --ranks 128`, three runs each on a busy machine. Each row adds to the one above.

| | A move | A later cut |
|---|---|---|
| Before | 3.41 to 3.43 | 1.92 to 1.99 |
| Small page tables are worked out on the event loop | 3.19 to 3.39 | 1.57 to 1.92 |
| The ranks' manifests are put side by side, so that they share requests | 2.76 to 2.82 | 1.40 to 1.51 |

The largest part that is left is handing each library to each restorer, with three system calls. Not waiting for each answer would save one of them. It was not tried, since
Linux limits the descriptors that a user has in flight to that user's limit on open files, and a node would have thousands.
