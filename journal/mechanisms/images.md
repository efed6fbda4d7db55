# Process images

An image is a rank's processes at a cut: memory, threads, descriptors and their kernel-side state. Taking and restoring one needs no
privileges, namespaces or `ptrace`. [unchanged.md](unchanged.md) lists what an image can hold, and
[performance/images.md](../../docs/performance/images.md) has the timings.

| A compute node needs | For |
|---|---|
| A kernel with `CONFIG_CHECKPOINT_RESTORE`, as all major distributions' have. 6.1 and 7.3 are tested. | Finding children, comparing descriptors, restoring the heap |
| A `node_path` that is not mounted `noexec` | Libraries that travel with an image are mapped from there |
| A limit of at least 1,024 open files | The run directory is descriptor 1023 in every process |

## Parts

```
proxy (pilot/image/) ── parent ─┬─ rank 0: sh ── model      each with libtowline-image.so preloaded
                                └─ rank 1 ...
```

The rank parent starts the ranks, adopts their orphans, and kills all of them when the proxy ends in any way.

The pass over the pages (`native/pages/`) is the proxy's one hot spot in C. The library (`native/image/`) parks a process in a signal
handler, and there runs system calls that the proxy sends. The restorer is an empty process that runs the proxy's system calls in the same
way. So every decision is made in Python; the C is what must be inside the process.

| The library also | How |
|---|---|
| keeps the queue's signals out | The kernel ignores them. The program gets a real-time signal in the place of each. |
| keeps process and thread ids stable | A table for those that were restored, and for the others an offset that differs between nodes and between restores. |
| hides a cut | Each thread parks on a stack of its own. An interrupted system call is found from the thread's registers and code, and goes on to its full result. |
| keeps the clocks going | The proxy gives each rank one set of offsets, which a copy of the vDSO adds. |
| keeps paths valid | Towline's libraries and the job's bundle are named through `/proc/self/fd/1023/`, which each node links to its own. |

## What a cut accounts for

`pilot/system_calls.py` classes every Linux system call by the state that it can leave behind, and a test fails on a call in the
machine's headers that has no class.

| Class | Means |
|---|---|
| Carried | A checkpoint holds the state. |
| The same everywhere | The call only asks, changes only speed, or needs a privilege. |
| Refused | A cut that meets the state fails, with the cause and a remedy. So does any kind of descriptor or flag of a mapping that Towline does not know. |
| Absent | A seccomp filter answers `ENOSYS`. This is also the class of any call that is not in the table. |

System V objects and POSIX message queues are seen when they are got or used through the C library's functions, and the former also by their last user. Guard pages are seen
from Linux 6.14, and come back on a kernel without them as pages that allow no access.

## A cut

1. **Allocate.** While the ranks still run, the proxy allocates the buffers that it lacks, for up to 2 s. From Linux 6.1, the next cut turns them into huge pages.
2. **Park.** SIGURG goes to each process, parents first, until it answers. A thread inside Towline's own code finishes that first.
3. **Describe.** The proxy reads `/proc`, and refuses the cut if it meets something that no image can hold.
4. **Freeze.** Each process, once it is described, copies its own pages into a buffer that the proxy keeps from cut to cut.
5. **Store,** while the ranks run on. A thread for each core fingerprints the pages, encodes those that have changed, hashes each chunk,
   and writes it to a pack if the site has them. Where the ranks hold every core, that time is taken from them, evenly.

The buffers double the ranks' memory. They get only what [the node's account](../node-accounts.md) can lend, and are recalled once a job needs it.
For what does not fit, and for a planned move, the ranks stay parked until their
pages are stored, which needs about 300 MB.

| Memory | Stored |
|---|---|
| Never touched, or all zeros, also in shared memory | Not at all, page by page |
| Changed since the last stored cut | Each 8- or 4-byte word without the high bytes that its neighbours predict, where that saves a sixteenth. A node without AVX2 stores such pages as they are. |
| A file's own pages | Not at all. A file outside the working directory is stored once, and a node that has the same file uses its own. |
| Unchanged | Not again: the image names its place in an earlier cut's chunk. |

A page's fingerprint is the NH hash under a key that the proxy draws at random, so a change goes unseen with a chance of at most 2⁻¹²⁸. The
proxy keeps the fingerprints of the last cut that was stored and synced, at 56 bytes a page. It forgets them at a restore and after a failed cut,
and the next cut is then whole.

No cut depends on another's manifest: each maps all of its pages to chunks, and lists those. What is left of a chunk that is under three
quarters in use is written again, and so are chunks of under 256 pages once a process has more than eight. A restore therefore reads at most a
third more than after a first cut, however old the job is.

## A restore

The proxy forks a process for each saved one, in its group and session, and maps its memory. One that shared pages with its parent or a
sibling is forked from that one once it is filled, so they share them again. It decodes chunks in the order in which they arrive, and the
process reads the pages from there. It fingerprints each decoded page again, and refuses the restore unless the addresses and fingerprints of
all give the checksum that the cut stored. The ranks stay parked until they are released.

## Processors

A job's baseline is the features that all of its sites have, fixed at its first launch. The job never sees any other feature. A site is
taken into account once it has run a pilot, such as the test pilot of `towline doctor`, or if it states its `cpu_flags`.

A job that repeats a command keeps the baseline of its earlier runs, so adding or removing a site does not change its results. It keeps off
sites that lack part of that baseline, and `towline why` says so. A command is the same if its user, words, ranks, member number, `--site` and
`--vendors` are, whatever its files hold. To give it a new baseline, change its `--site` options, for instance by naming every site. If the
sites that suit the old one can no longer hold the job, or have spent their budgets, it gets a new one, and `history` says so. The last 10,000 commands are remembered.

| Who asks | Is answered by |
|---|---|
| glibc | `GLIBC_TUNABLES` |
| numpy, OpenBLAS, OpenSSL | Their own variables, unless the job sets those |
| Any other library | A masked `CPUID`, where the processor has the flag `cpuid_fault` |

A node without that flag, such as most with AMD processors, runs only jobs whose baseline has all its vector instructions. If such
sites differ, a job takes the baseline that leaves it the most slots. Stating a site's `cpu_flags` lifts this rule there, for programs
that use no other library of that kind, such as FFTW or MKL.

A binary that is seen to use AVX-512 without a run-time check, as after `-march=native`, keeps to the sites that have it. A job that dies of
SIGILL at a site that lacks a feature of another keeps off that site, and goes on from its checkpoint without using a retry. It fails if the
other sites cannot hold it.

Intel's and AMD's processors give different bits for the approximate reciprocals that `-Ofast` uses and for the x87's transcendental
functions, and libraries such as MKL choose their code by the vendor. So a job stays with one vendor: the one whose nodes give it the
most slots. It may use both only if its binaries and their libraries hold none of those instructions and no `CPUID`, call no `long
double` or vector function of glibc's, and neither load nor start other code. A script, or a job with a `before` or `after` step, always
stays with one. `--vendors any` lifts the rule, and the results may then depend on where the job ran.

## Stored format

It is defined in `pilot/image/records.py`, and a chunk of pages in `codec.py`. Version 4 has no checksum, and is still read. Each node's
manifest names a separate manifest for each rank, so ranks can be spread differently at a restore.
