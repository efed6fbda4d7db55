# Collectives that know the machine, and results that do not

MPICH is told that each rank is its own node, because a sum must not depend on the placement. On 8 ranks that cost nothing. On 24 to
28, collectives took 1.8 times as long as under stock MPICH over TCP: every rank used TCP in every round that left its node, the kernel
had 72% of a barrier, and across sites a call crossed the link 2 to 6.6 times.

All figures are microseconds, from real processes in the lab on 32 virtual cores. Runs differ by 20% and more.

## What was ruled out

| Option | Why not |
|---|---|
| A truthful node map for MPICH | Stock gave three different sums on 6, 3 + 3 and 4 + 2 ranks |
| libfabric's collective offload | Offered `FI_COLLECTIVE`, MPICH did not use it |
| Our own plans over `PMPI_Isend` | 8 B allreduce on 1 x 24, 4 x 6 and 2 x 14: 11, 54 and 36, against 5.8, 41 and 23 over the transport |

So the fabric makes plans itself. It folds MPICH's own trees: a group adds its whole subtrees, and the top groups swap theirs once.
Every placement then does the same additions, and they are the ones that the first release did.

## The prototype

| Each change alone (8 B allreduce unless named) | Off | On |
|---|---|---|
| Know the layout: 4 x 6; 2 x 14 | 125; 43 | 41; 23 |
| A different rank talks to each other node: 4 x 6 | 52 | 41 |
| Poll, not sleep, in a small collective across sites | 14,500 | 11,600 |
| Ask for sockets at once: 4 x 6, just after the start | 214 (64 to 762) | 43 |
| Post large receives first: 1 MB, 4 x 6 | 3,520 | 2,960 |
| Reserve all ring records, then write them: 1 x 24 | 5.5 | 4.7 |

It found no clear gain in reading only the awaited socket, in `pause` while polling, in rings of 128 KB, in polling during large
calls, or in ranks at batch or idle priority. In bare C, one shared slot for the result was no faster than a line for each rank.

## Agreeing on a layout

A communicator's ranks must all use the same layout in a call, and a move can fall in the middle of one.

| Option | Verdict |
|---|---|
| Exchange places with an allgather, in the next call where all hear from all | The prototype's. It costs a collective for each communicator and move. One that only broadcasts never learns, since waiting for all there could deadlock a program, and only after a move |
| The proxies take the highest call count of each communicator at a cut | Needs a name for each communicator that outlives its `MPI_Comm_free` on some ranks, and a table without a bound |
| Rank 0 proposes a layout every so many calls | Messages for ever, and slow to follow a move |
| **Each rank keeps every placement that it has had, and each message names the newest heard of** | Chosen. No message is added, a broadcast carries the root's choice, and a new communicator needs no set-up. It costs 8 bytes a rank for each move |

What a call that does not block has heard is not known when the next one begins. So it counts eight calls later.

Tags need a number that a communicator's ranks share. MPICH has one, the context id, and no call that gives it. The provider sees it
in the tag of an `MPI_Iprobe`.

## Rounding modes

If ranks round differently, who adds matters. Falling back to MPICH when that shows works for a blocking allreduce only: in a reduce
the senders never hear of it, and a call that does not block cannot start MPICH's late. So each partial sum carries a mode, the lower of
its two operands', and is added under that. Once a blocking call has shown all ranks that they differ, reductions go back to MPICH.

## Small messages within a node

The streams' rings cost a locked instruction, an op, a credit and a match for each message: 4.7 for an allreduce on 24 ranks, against
2.8 for stock and 1.1 for bare C. Shared slots that hold a sum would be lost at a cut. A small ring for each pair is as cheap, and the
proxy saves it like any other: 2.3.

| Fan-in, 1 x 24 | 8 B | 1 KB |
|---|---|---|
| All 24 at one leader | 2.8 | 12.9 |
| 8, and the three leaders swap | 2.3 | 6.2 |
| 8, and no swap | 2.6 | 5.7 |

## Large messages within a node

Through a ring each byte is copied twice, and all cores together copy only 40 GB/s. A large block is now lent: the receiver reads it with
`process_vm_readv`. The program's own sends are not, since they would stop being buffered.

| 4 x 6 | 64 KB allreduce | 1 MB | 4 MB | Allgather of 160 KB |
|---|---|---|---|---|
| Stock | 313 | 3,809 | 16,966 | 4,200 |
| Rings; groups of 4 share out a vector | 315 | 3,009 | 19,027 | 4,242 |
| Rings; the whole node does | 321 | 2,193 | 11,981 | 3,408 |
| Lent from 32 KB; groups of 4 | 333 | 2,061 | 10,684 | 3,346 |
| Lent from 8 KB; groups of 4 | 476 | 2,397 | 11,323 | 3,662 |
| **Lent from 100 KB; groups of 8; slices of 16 KB** | 233 | 1,560 | 9,271 | 2,801 |

Lending made a gather of 160 KB blocks on one node take 1.7 to 2.5 times as long as stock: the root then does all the copying, through the
kernel. So nothing is lent to a rank that many send to.

A large alltoall between nodes took about 1.5 times as long as stock. I guessed that 69 MB in the kernel's buffers had
left the cache, and sent it in rounds of 256 KB. That gave 1.45 times stock with BBR and 4.7 with Reno, against 1.48 and 1.58 without, so it
was taken out.

## The cold start

| A solver's iteration on 4 x 6 | First 0.25 s | Warm |
|---|---|---|
| A rank tells its proxy at the third message; each socket has a TLS handshake | 810 | 165 |
| One handshake for each pair of nodes; each socket proves a key from that | 174 | 163 |

I had put the slow start down to the proxy's polling. The trace showed 3 to 4 ms of each proxy's time for each handshake, and a node needs
dozens. Dialling spare sockets while the ranks start would have moved that cost into every start and move.

The proxy now makes these sockets itself, so it can leave BBR before they connect. That is what the earlier trial of Reno within a site
lacked (see [fabric-paths.md](fabric-paths.md)): its sockets stayed paced.

| | BBR | Reno |
|---|---|---|
| Exchange of 130 KB halos on two nodes, ms; longest step of 40 (one run; stock 0.4) | 6.5; 284 | 0.29; 40.4 |
| Allreduce of 1 KB on 2 x 14; on 4 x 6 (medians of three) | 30; 43 | 21; 44 |
| Halo of 1 KB on 2 x 14; on 4 x 6 | 51; 54 | 47; 56 |

I had hoped that BBR explained why a small halo takes 1.5 to 2 times its limit. It does not: [the limit was wrong](#two-limits-that-were-wrong).

## Between sites

A rank that slept in a small call woke late, and then woke others down the tree. It now polls for as long as within a site, unless it has
been passing the routers more than 64 KB an exchange: an allreduce over 20 ms went from 13,070 to 10,520, where the limit is 10,150.

A message still pays 0.45 to 0.5 ms more than the wire. With routers that never sleep it paid 0.33 (on 4 ranks), which is not worth a core
each on a full node. With gateways that never sleep as well it paid 1.3, probably because their threads share an interpreter lock. [between-sites.md](between-sites.md)
has the ledger, and what was done about it.

## Calls that do not block

Each is a generalized request, advanced by an `MPIX_Async` task. My first two ways to keep a freed communicator's context alive failed.
Waiting inside its attribute's delete function ran under MPICH's lock. Holding a persistent request on it meant that the task could drop
the last reference; MPICH then probed for leftover messages, ran the task again from within itself, and freed everything twice.
`MPI_Comm_free` now waits for the calls.

## The `v` forms

Only the two ends know a block's size, and programs commonly give a receiver more room than is sent, so they cannot agree on which blocks
are small. I first thought that this needed plans that branch on what arrives. It does not: the sender decides alone, bundles always pass
between the same ranks, and a block that is taken out of a bundle is delivered as if its sender had sent it directly.

On 4 x 6, small alltoallv, gatherv and scatterv went from stock's time to 0.3 or 0.4 of it. A sparse alltoallv would pay for empty bundles, 70
messages a rank on 8 nodes of 64. All hear from all in a bundled call, so one bit tells them that no rank gained, and the next 100 go directly.

These bundles made ranks wait for neighbours, and [relays](relays.md) have replaced them.

## Communicators that only reduce or gather

| Option | Verdict |
|---|---|
| Every so many calls, the root tells all | Ranks that run ahead would then wait for it, which can deadlock a sloppy program |
| Agree in the background after a move | A rank that has agreed to a call number must still wait there for the verdict |
| **At a cut, the proxies take the highest count of such calls** | Chosen. No rank has begun a later call, so all take the new placement there |

I had rejected the last for needing a table without a bound. Eleven counters that communicators share by a hash are enough, since a collision
only delays the change. They count calls in a row that teach nothing, so a busy communicator that also makes allreduces delays no other.
A new communicator that makes only a few such calls still uses the job's first placement.

## From 0.72 of stock to 0.55

The worst case of the sweep, an alltoall of 16 KB at 2.9 times stock, was cold and not slow: it was the first to use 216 pairs, whose sockets
were still being dialled. Warm, it took 1.0. The sweep now has every pair talk first.

| Each change alone, 4 x 6 | Off | On |
|---|---|---|
| One message for each pair of nodes: alltoall of 8 B; 256 B; 1 KB | 148; 144; 146 | 36; 61; 111 |
| Other ranks of the root's node send for it: scatter of 16 KB; 160 KB | 495; 1,345 | 158; 698 |
| Bundle blocks of 16 KB: alltoall; gather; scatterv | 1,020; 203; 409 | 614; 120; 167 |
| Slices that line up between levels, on halves: allreduce; reduce of 64 KB (two sittings) | 320; 279 | 225; 179 |

Larger bundles at first made an alltoallv of 16 KB take 1,411. The pool kept up to 32 MB of free blocks and never gave one back, so after
the calls of 4 MB every other size was mapped and unmapped in each call. It now gives back the other sizes first.

No clear gain, and taken out: sending a small broadcast through other ranks of the root's node (100 and 81 against 61 and 58, in a noisy
run); halving a large vector between two nodes in place of swapping it (1,980 against 2,061); prefetching a ring's next lines for writing.

| Broadcast of 1 MB, 2 x 14; the limit is 938 | |
|---|---|
| As it is (two runs) | 1,186; 1,370 |
| Lent from 32 KB; nothing lent | 1,321; 1,194 |
| Groups of 14; of 4 | 1,407; 1,397 |
| Slices of 8, 32 and 128 KB | 1,413; 1,276; 1,442 |

Its bottleneck is memory: 28 ranks each copy 1 MB, which alone takes about 830 of the limit's 938, and the limit reads one shared copy. A ring copies twice,
and `process_vm_readv` pins each page.

## Two limits that were wrong

A halo of 1 KB between nodes seemed to take 1.5 to 2 times its limit, and stock was no nearer. The limit was computed from three pairs that
swap 8 bytes while all else is idle. In a halo every rank is in the kernel at once, on the same emulated switch. Bare C that makes the very same
exchange takes 44.5 on 4 x 6 and 39.4 on 2 x 14, where 29 and 32 had been computed, and Towline took 51.8 and 45.8 in that run.

A sum of 1 KB had been held against the limit for 8 bytes. Measured in bare C on one node it is 2.9 to 3.2, not 1.1. Towline took 6.6 to 7.5 there. Fan-ins of 3, 5
and 6 took 8.5 to 9.6, 8 without a swap 6.3, and slices of 256 bytes 13.4.

On 2 x 14 a small allreduce took 1.4 times its limit of 14.3. Of the 5.8 in between, 3.8 is also in a single message (13.3 against 9.5), and the rest is two levels
within each node. One level of 14 was no better: 20.3, against 17.3 (12.9 to 21.3) in that sitting.

## A put that does not wait

A put and a flush between nodes take a round trip, and stock took half of that. Stock's faster device, OFI over TCP, does not wait: with the
target asleep for a second, its flush returned in 0.2 ms. Its other device, UCX, waited for 0.9 s, as Towline does.

`alternatives/put-without-waiting.patch` reports a small put as done once it is written, and holds back all that goes to other ranks until the
answer comes. It took 12.7 (11.7 to 17.4) against stock's 12.9, on 2 x 2. No message can then overtake the put, but a file can: a rank that
flushes and then creates a file could have its target read the old value, and only when the two are on different nodes. So it is left out.
