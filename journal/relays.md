# Fewer messages in the `v` collectives, with no wait for a late rank

**The problem.** Bundles made a rank [wait for a neighbour that it trades nothing with](bugs/gather-waits-for-neighbour.md), so they were turned off. On 4 nodes of 6 ranks the sweep of all collectives then took 0.59 and 0.64 times stock, in two runs on a quiet host.
All its worst cases but one were `v` forms: an alltoallv of 8 bytes took 600 µs, where the alltoall took 32.

**The roofline.** A send on a socket keeps its sender for about 10 µs in the lab, whatever its size up to a few KB. That alltoallv makes 18 of them on each rank, and needs 3. A scatterv's root makes 18, and its node has six ranks to share them.
A small call cannot beat the barrier's 30 µs, which is already the time of bare C. With every small `v` form as fast as its fixed form, I computed a mean of about 0.53, so this alone cannot reach the target of 0.5.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A relay on the receivers' node, which forwards in any MPI call, with the standby thread for when it computes | Every program with a scatterv gets a thread. That would also fill posted receives while the program computes, so a sloppy program's result would follow the timing. A late relay costs 10 to 20 ms |
| The last rank to arrive carries its node's blocks | The root waits for it even if its own block is empty: the old bug |
| Send both ways if the relay is slow to answer | Receivers must drop duplicates, with no bound on how late those come |
| **Hand a block only to a neighbour that is inside the same call** | Chosen. One word in its mailbox says so, and counts what it has been handed |

A rank that comes early sends directly, which delays nobody. Ranks with cores of their own wait for each other for 10 µs, and 1 µs more for each step of the plan. So the gain is for ranks that arrive together, as after a global sum, and that wait is the cost when they do not.

- **There is no bundle format.** Each block is a frame of its own, and `MSG_MORE` makes one segment of them. A block spends its sender's credit with its receiver, so a root that runs ahead is held back as before.
- **A cut** loses the mailbox's count. But a frame's header is written in the same no-cut section as the count, so it is among the saved bytes, which a relay reads before it opens or closes.
- **A relay can wait for room on a socket.** So in an alltoallv a rank is one only if it receives from all ranks that it would send for. Calls that do not block have no relays, since the rank would leave with others' blocks.

## What it gains

The sweep over TCP has not been repeated on a quiet host: the one try met a busy one, where even stock took 4 ms for a barrier.
On `shm`, against stock on TCP, its mean went from 0.22 to 0.17 and its worst case from 1.47 to 1.09. That is one run each, and the second had a busy host too, which flatters it.

On a host with a load of 65, over loopback, 2 nodes of 4 ranks, 8 bytes, in µs. Two runs each, in turn. The rooted calls include a barrier of 13.

| | Direct | With relays | The fixed form |
|---|---|---|---|
| Alltoallv | 46; 43 | 41; 36 | 11 to 14 |
| Gatherv | 30; 36 | 23; 32 | 15 to 25 |
| Scatterv | 35; 60 | 25; 25 | 15 to 24 |

## The old bundles are gone

They took about 200 lines of C, and served one case: a job of level 1 in which a rank starts MPI after the upgrade. At first today's C voted in `MPI_Init` for the library's collectives in such a job, but that [changed its sums](bugs/late-start-changes-sums.md).
Now the job is shown all its ranks on one node, where the old C sends no bundles.

## Other changes

On `shm`, 4 nodes of 6 ranks, in µs. Before and after are from two sittings, of which the second had a busier host, unless it says otherwise.

| Change | Before | After |
|---|---|---|
| Reduce 4 MB in parts of 512 KB that reuse their scratch memory. Allreduce; reduce, on halves | 13,200; 9,500 | 8,100; 4,600 |
| The same on all 24 ranks | 12,100; 7,300 | 11,900; 6,000 |
| On a provider, combine only blocks up to 2 KB, and by pairs of nodes up to 8 KB. Alltoall of 1 KB; of 16 KB; scatter of 16 KB | 87; 688; 123 | 52; 540; 84 |

Tried in one sitting, and not kept:

| Change | Without | With |
|---|---|---|
| On a provider, a node's leader sends to all other nodes itself. I had expected two hops less to win. Allreduce of 8 B | 4.5 | 7.1 |
| Do not poll the port while only a neighbour is awaited. The same call | 7.1 | 7.2 |
| 8 slots in place of 32, to stay in the caches. Alltoall; gatherv of 160 KB | 6,100; 680 | 5,000; 780 |

## Every collective on TCP

`benchmarks/collectives.py 1x4x6 --all --timed-s 0.02`, in single runs on one idle machine, over stock. The host withheld 21 core-seconds around the old commit's run, and about 3 around each other.

| Commit | Mean | The two worst cases |
|---|---|---|
| `6cf606c` | 0.61 | Scatterv of 8 B, 1.60; of 160 KB, 1.22 |
| `1cf128f` | 0.58 | Ibcast of 1 KB on halves, 1.21; scatterv of 160 KB, 1.14 |
| `1cf128f` | 0.57 | Gatherv of 160 KB on halves, 1.07; scatterv of 160 KB, 0.99 |
| `1cf128f` | 0.59 | Broadcast of 1 KB on halves, 1.03; of 8 B, 1.01 |

In the same sitting, `benchmarks/network.py steps --shapes 4x6 --seconds 1` on `shm` took 1.01, 1.05 and 1.02 times stock for ROMS, 1.03, 1.04 and 1.06 for MITgcm, and 1.00, 1.02 and 1.00 for small tiles.
