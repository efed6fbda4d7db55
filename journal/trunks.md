# Trunks: connections that grow with the nodes

## Problem

Each plane dialled a lane to every node that it had a packet for. A first `MPI_Alltoallv` on 32 nodes over two sites took 28 s, and on 48 it
[never ended](bugs/dial-storm-stops-a-first-alltoallv.md). The target is 5 s on 128.

One TLS handshake costs its two ends 9 ms together on a loaded machine, and a lane between sites takes four. On 128 nodes with four planes that is 32,768 lanes between
the sites and 32,256 inside them: about 1,450 core-seconds, or 45 s on 32 cores, and 74 s of each gateway's one event loop. The messages themselves are
65,000 small packets, or a few core-seconds. So no pacing can reach the target. The number of dials has to fall.

## Options

| Option | First call on 48 nodes | Verdict |
|---|---|---|
| At most 256 dials under way in a job | Never ended | See the bug's file |
| At most 128, and one plane | 11.1 s, with 9,058 descriptors in the gateways | Kept as a guard, with all planes. Still quadratic |
| Cheaper handshakes, by session tickets or one key a job | Not built | Sockets stay quadratic: 440,000 lanes at 470 nodes |
| Gateways that switch packets, with one connection from each router | Not built | A gateway would parse each frame in Python where it now splices, hold queues and credits for each pair, and know about jobs. Every halo would pay. It needs a key for the job, and does nothing inside a site |
| **Nodes pass light traffic on, and busy streams keep their own lanes** | 0.3 to 0.4 s, with 630 to 820 | Chosen. Gateways are unchanged, and so is the path of a halo. The work of passing on is spread over the job's own nodes |

## The design

A job of ten nodes or more has one more router process on each node, the switch. Smaller jobs dial all their lanes at launch, as before.

- **The map.** A trunk to one partner at each other site, and eight inside the site, as a de Bruijn graph. A grid would have two hops at any size, but 29 trunks a node
  at 235 nodes, and their number grows as n^1.5. The graph has two hops up to 64 nodes and three up to 512.
- **A trunk is an ordinary stream** of lanes. So the loss, slowness or freezing of a gateway is handled by the code that was there, and each hop is
  exactly-once and in order. It is dialled through the incarnation's own authenticated connections, which keeps other epochs out, and is sealed between sites.
- **To a plane, the trunks are one more lane.** Packets keep their numbers from end to end, and are acknowledged by the process that holds them for the ranks. So a cut's
  `Settle` did not change, and a stream can move between trunks and lanes at any time: the receiver orders packets and drops copies.
- **Nobody holds up another.** A switch always reads, and has a queue for each trunk. Each stream has a window of 32 MB divided by the nodes, and at least 128 KB. The ranks' credits
  alone would let a gather put 16 MB for each rank into the eight switches before its root. A stream that is stuck for a second also takes a detour, whose ways there
  and back share no node with the usual ones. I checked that for all pairs on a dozen layouts, with sites of 5 to 235 nodes. Beside a site of two or three nodes a few pairs have no such way, and
  a site of one node reaches another site only through its partner.
- **Who gets lanes.** My first rule was 32 packets, the point at which passing on has cost as much as a handshake. That only postpones the storm to the 32nd alltoall. So a stream must have a tenth of its
  plane's packets, which no stream of an even all-to-all has. Inside a site 4 MB earn a lane too, so a heavy transpose there still ends up with quadratic connections, but only as it pays for them.

## Figures

`benchmarks/every_pair.py`, real processes. The machine of 32 cores had a load of 40 to 95 from other work, so only large differences count.

| Two ranks a node, one run each | Before | Trunks |
|---|---|---|
| First call, 24 nodes over two sites | 10.5 s | 0.10 s |
| Descriptors in the gateways after 30 more calls | 4,910 | 474 |
| Those calls, of 64 KB for each pair; the routers' core-seconds | 0.16 s; 15.5 | 0.20 s; 26.9 |
| 300 calls of 4 bytes, 24 nodes at one site; the routers' core-seconds | 0.049 s; 19.7 | 0.050 s; 34.3 |

That is the price: an even all-to-all that goes on costs the routers 1.7 times as much.

On 128 nodes of four ranks the first call took 2.2, 3.2 and 4.5 s, on 32 virtual cores that their host withheld for 260, 600 and 960 core-seconds in those runs. Later calls took 1.2 to 2.8 s, which is
12 to 22 core-seconds of routers: the planes' halves two thirds, and the switches one. So the bottleneck has moved from handshakes to Python's cost for each packet, which on a real cluster
is spread over 128 machines. Bundling an alltoallv by node would cut the packets to a quarter, but a rank would then wait for ranks that it does not trade with.

With one gateway frozen just before it, a first call on 24 nodes took 1.35 s, and with one killed 0.07 s. Halo steps of about 90 ms on 12 nodes had a longest step of 0.2 to 0.26 s through a gateway's
death, freezing or vanishing.

Emptying `pilot/fabric/__init__.py` took a router's imports from 0.15 to 0.115 core-seconds, and 5 MB off it.

## Narrow jobs are as before

Their routers were reorganised, so `benchmarks/messages.py halo-wan throughput --rtt-ms 40` ran at both commits in turn, on 32 virtual cores.

| | `6cf606c` | `fc88fe9` |
|---|---|---|
| Core-seconds that the host withheld | 4, 102, 78 | 69, 75, 73 |
| Exchange of 130 KB halos, ms | 11.6, 14.5, 13.5 | 13.8, 12.8, 13.3 |
| GB/s across 40 ms | 2.00, 1.23, 1.52 | 1.60, 1.44, 1.50 |
| Routers' cores for each GB/s | 4.2, 3.7, 3.6 | 3.6, 3.8, 3.7 |

The two are level where the host is, and a quiet host later showed 2 GB/s again: 2.17, 2.32 and 2.36 at `1cf128f`, with 3.5 to 3.7 cores of routers for each. One run of `6cf606c` there gave 2.13, with 3.9. An earlier, noisier sitting gave 0.47 to 1.6 GB/s before and 0.49 to 1.2 after.
On ten nodes, where the streams begin on trunks, a loaded machine gave 0.76 to 1.5 before and 0.61 to 1.6 after.
