# A cut and a restore of many ranks

**Problem.** In the main job a node has 64 small ranks. Its cut took 0.6 to 0.8 s until `freeze`, and its restore 4 to 5 s. A node of 128 ranks stood still for 0.6 to 2 s,
and four ranks of 30,000 mappings for 5 s. The targets for those two are 0.2 and 0.5 s.

All figures are from real processes. "Idle" is a virtual machine of 32 cores that ran nothing but several of these benchmarks, each on its own cores, with the commits in turn three times.
"Loaded" is one with four to eight runnable threads a core, where only processor time means anything.

## The ledger

Core-seconds of one proxy in `benchmarks.node_start --through-servers`, with 64 ranks whose images are 1.4 MB each. Loaded, one run each, from the thread time of each call to a thread.
With 128 ranks the totals were 2.4 and 3.0 before, so they grow with the ranks.

| A cut | Before | After | What it is |
|---|---|---|---|
| Encoding | 0.40 | 0.32 | Mostly the first touch of the chunks' memory. It varied from 0.22 to 0.59 |
| Describing, in the pause | 0.19 | 0.09 | 115 mappings and about 100 system calls a rank. It now includes listing the pages |
| Reading `smaps`, in the pause | 0.15 | 0.09 | Now in C, without the interpreter's lock |
| Sealing and sending | 0.08 | 0.06 | |
| The event loop and the rest | 0.60 | 0.37 | |
| All; waits of a thread | 1.42; 3,991 | 0.93; 2,526 | |

| A restore | Before | After | What it is |
|---|---|---|---|
| Receiving | 0.25 | 0.20 | Again fresh memory, from 0.11 to 0.55 |
| Mapping, with the directory and the page tables | 0.24 | 0.08 | 18 libraries a rank |
| Clearing the restorer | 0.04 | 0 | Now once a node |
| Decoding and filling | 0.10 | 0.11 | |
| Descriptors, and resuming | 0.05 | 0.04 | |
| The event loop and the rest | 0.45 | 0.24 | |
| All; waits of a thread | 1.13; 8,420 | 0.67; 3,873 | |
| The ranks' parent; the ranks | 0.10; 0.81 | 0.03; 0.53 | |

The waits were of two kinds. Each rank's restore made 30 round trips to its process, and the restorers were started one after another, each by a fork of Python and an exec.
And 64 threads took the interpreter's lock from each other at every system call.

## What was changed

| Change | Gain by itself |
|---|---|
| C turns `smaps` and `pagemap` into tables, and the proxy decides once for each kind of region | Idle, 30,000 mappings: 4.4 to 4.9 s became 0.52 to 0.59. With 128 ranks only 0.78 to 0.88 became 0.61 to 0.74 |
| One thread reads the reports, describes all ranks and starts their copies, and takes turns where it would wait | Idle, 128 ranks: 0.31 to 0.37 s, in a sitting in which the old code took 0.53 to 0.63 |
| One restorer forks the others, and each opens its own libraries. A restore makes 7 calls to a thread for each rank, and not 13 | Idle, 128 ranks: 1.9 to 2.0 s became 1.1 to 1.3, and the proxy's 2.4 to 2.5 core-s 1.3 to 1.5. With 64 ranks: 1.1 to 1.3 s became 1.0 to 1.2 |
| A small image gets fewer encoders, and a small process one call to its encoder in place of two | Not measured apart. With the first two rows, a cut of 128 ranks fell from 1.2 to 1.4 s to 0.8 to 1.0. With 64 ranks it stayed at 0.8 to 1.3 |

The runs with 64 ranks came first in each round, and so met memory that the virtual machine's host had yet to back. That may be why they gain so little.

A restorer that cannot open a file, as when the program has taken away its own right to it, is mapped again from the start with the proxy handing it each file, as before.
Sending descriptors without waiting would have saved the round trips too, but Linux limits those that an account has in flight.

## What lost, and wrong guesses

- **Describing ranks before they park** was the plan. The pause would still have to read `smaps` to see that nothing had changed, and that is now the larger part, so it was not built.
- **We took the parsing for the cost at 128 ranks.** It was the interpreter's lock: the C alone gained a fifth, and one thread then halved the rest.
- **Copying a rank while the next is described** is deleted. It saved nothing where each rank has a core, since the last copy began after the last description anyway.
- **Fewer threads for a restore.** With 4 in place of 64, 128 ranks took 1.43, 1.15 and 1.01 s against 1.34, 1.23 and 1.13. Large ranks need the 64.

## A second look at the pause

| Change, with 128 ranks | Gain by itself |
|---|---|
| The rings of collectives are looked at in one step, through the mapping. Each of the 16,384 took a system call. | Loaded: 35 to 4 ms |
| Stepping over the holes of that file | Lost: the ranks have touched every ring, so there are none. |
| One open for all of a mailbox's rings, and a region's line is parsed once | Not measured apart |
| The threads that read `smaps` list small ranks' pages too | **Lost, and taken back.** Idle: describing fell from 0.13 to 0.08 s, but those threads went from 0.04 to 0.09 s, waiting for the interpreter's lock. |

Idle, with all but the second row, the pause was 0.29, 0.27 and 0.47 s, against 0.31, 0.30 and 0.30. The host held the machine back in the third run. Of 0.29 s, parking takes 0.01, the messages 0.02, the reports 0.01,
`smaps` and describing 0.18, and the copies 0.04. To reach 0.2, one C call would have to list a rank's regions and pages, and the copies would have to begin beside the describing.

## What stands in the way of 0.2 s

The 128 ranks were timed on 16 cores, so eight of them shared each core for their `smaps` and their copies. Describing is serial, at 1.3 ms a rank when loaded, and its profile is flat:
half is the address space in about 40 calls of numpy, and the rest is descriptors, limits and `/proc`. Only describing in C, or in several processes, would shorten it much.
With 30,000 mappings, 7 of the 8 µs that each costs go to reading `smaps` and `pagemap`, with one thread for each rank.

The main job was not run again for this.

## A node that cannot buffer everything

A cut copied all ranks into buffers, or none. From 40% of a node's memory on, the ranks stood still for the whole store. Now each process gets the same share of a buffer, as far as the room goes.
What does not fit is stored first, the ranks go on, and then the buffers are stored. Pages that are stored again to free old chunks are chosen for each of the two parts by itself.

`benchmarks.full_node --megabytes 64 --store-mb-s 100`, loaded, where the whole store takes 2.7 s:

| The ranks' share of the node | 30% | 45% | 60% | 70% |
|---|---|---|---|---|
| The share that does not fit | 0 | 0.28 | 0.83 | 1 |
| They stand still, s | 0.05 | 0.89 | 2.40 | 2.88 |

Half as much as the ranks have must still stay free, so nothing fits from 67% on. Keeping only half of the *buffers* free would fit 44% at a share of 60%. But a program that grew by a quarter during
the store would then be killed, where before it had room to grow by half. Spilling to the node's own disk, and skipping unchanged pages before the copy, were not built.
