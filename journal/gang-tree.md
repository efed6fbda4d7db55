# A gang as a tree

**Problem.** The widest job is to have 30,000 ranks on 470 nodes. The lead dialled and polled every node, half of them through the gateways. Every node got a list of all ranks, and at a restore read three manifests
of every other node: 660,000 reads in all.

## The tree

`protocol/gang_tree.py` gives each node at most 16 children, and the lead one more for each other site. So 470 nodes are at most three hops from the lead, and one connection crosses to each site.
`pilot/node/branch.py` passes calls down, and answers and changed states up. `protocol/gang.py` has the rules.

| Who repeats a call whose connection has broken, by reasoning | |
|---|---|
| The lead. An inner node tries once, and reports the failure | One silent leaf makes a whole site repeat a call every second, and a `Store` may take minutes. |
| Each hop, for as long as it takes | After the lead has repeated a `Begin`, an inner node holds two. The second may arrive after `Forget`, and start the step again. |
| Each hop, while its parent waits (chosen) | It needs `Abandon`, and then behaves like the direct call that it replaces. |

- Answers are passed on whole and not reduced, so no caller changed. The lead's work still grows with the nodes, at one decode each. The barrier `settle` takes 0.015 s on 128 nodes.
- A site's answers now share a frame of 64 MiB. An answer that is over its share is left out, and the lead asks for it by itself.
- Only a node's parent calls it silent. Sickness and breakage never went through the lead: each proxy tells its own agent. A refusal carries its node's number.
- There is no way round a lost inner node, since the loss of any node ends the incarnation.
- Files keep their own connections on the same shape, because their stream is ordered.

## The snapshot's index

The root lists each node's slots as ranges. A restoring node reads the manifests of the nodes that had its slots, and the lead also those of the earlier lead, which had the serial steps. Two facts concern all ranks: the highest
call counts, and the generations of process ids in use. Nodes send theirs with the answer to `Store`, and the lead stores the sum as one more manifest of each part, so the readers hardly changed. Had the lead read the
manifests back instead, each cut would have taken a further round of reads. A snapshot of an earlier release has no index, and is read whole.

## What the walls really were

The guess was that the lead's connections were the wall. They were not the first, nor the second. Profiles are of `benchmarks.wide_gang --ranks 8192 --stub`, on a loaded machine, one run each.

| Wall | How it showed | Change | Gain by itself |
|---|---|---|---|
| Scans of every local rank's counters for every peer | 65% of the proxies' time. With the tree in place, 30,000 stub ranks still lost their first incarnation, three times of three | The fabric reads only the counters that were written | A proxy's move: 0.98 to 0.48 core-s |
| Three small objects in the store for each rank, at 0.2 to 0.4 ms each for each copy | The stores used more CPU in a cut than all proxies | An image's record of up to 128 KiB, and up to 1 KiB at the end of a stream, lie in the node's manifest | Eight servers, one cut: 19.3 to 6.5 core-s, and 5.0 to 1.6 s. Cancel and `logs`: 16 to 1.6 s. For 512 real ranks that print nothing: 3.7 to 3.3 core-s |
| [Library searches](library-searches.md), with Open MPI | | | |
| Following a job, by reading | Each reply asked every node twice, and sifted all ranks' offsets once for each node: 14 million steps at 30,000 | `lead/live_output.py` keeps each node's poll open | A quiet node is asked twice for 20 lines of another, and not 40 times |
| `Step.slot_of`, by reading | It walked a span for each rank of a step that goes round the nodes | Bisection | Not measured |
| A cut looked at each ring for parcels through its mapping | 3% of the proxies' time | `pread`, which allocates nothing | By arithmetic, up to 16 MiB of `/dev/shm` on a node of 64 ranks |

Ranks as ranges take a launch of 30,000 from about 150 to 65 KB, by arithmetic. Each node still gets every node's address, and reads a root that names every node's manifests. Both grow with the nodes, which is why
the limit has a number of nodes too. The limit counts the nodes that a job needs on the largest nodes of its sites. The scheduler may still place it on more, smaller ones.

The price of small records in the node's manifest: a node that takes over a few ranks of another reads the records of all of them, up to 128 KiB each.

## Results

`benchmarks.wide_gang` on 32 cores, with 64 ranks a node. A move is the job's first cut, a stop and a restore. Times are in seconds.

| Ranks | Servers a site | Commit | Host | Launch | Move (cut, restore) | Next cut | Core-s in the move: a proxy; all stores |
|---|---|---|---|---|---|---|---|
| 2,048, MPICH | 1 | `ce3bd2c` | Quiet, three runs | 10.0, 3.5, 3.4 | 18.8, 14.8, 14.5 (8.9, 4.5) | 10.3, 9.6 | 4.0; 22 |
| 2,048, MPICH | 4 | `1518061` | Starved | 6.0 | 48.6 (21.1, 21.7) | | 8.9; 98 |
| 1,024, Open MPI | 2 | Soon after `1518061` | Loaded | 2.1 | 8.2 (4.3, 3.5) | 3.8 | 3.8; 18 |
| 10,240 stubs | 4 | The same | Loaded | 1.9 | 6.7 (2.8, 3.8) | 1.3 | 0.31; 24 |
| 30,000 stubs | 4 | `1518061` | Starved | 32.6 | 37.1 (14.1, 22.7) | 5.3 | 0.81; 127 |

The starved machine's processors waited 800 to 900 s for their host's, in runs of 77 and 113 s, and both runs were broken off before the job's end. So they show that 30,000 stub ranks launch, move and are cut with no
restart, but not how long that takes. The runs at `ce3bd2c` came before the changes in the table above.

With MPICH, 5,120 real ranks would need about 155 GB, and with Open MPI about 45. The 1,024 ranks of Open MPI came rightly through a move and a lost node, and their proxies cost no more than
with 128 ranks (3.8 against 4.5 core-s in the move).

At `1a91917`, with four servers a site, each case ran three times. The host withheld under 0.5% of the processors' time.

| Ranks | Launch | First step | Move | Its cut | Its restore | Next cut | Core-s in the move: a proxy; all stores |
|---|---|---|---|---|---|---|---|
| 2,048, MPICH | 4.4, 3.8, 4.0 | 5.9, 4.7, 4.8 | 15.0, 12.0, 12.2 | 8.8, 6.0, 6.0 | 5.1, 5.0, 5.2 | 11.3, 6.0, 6.4 | 3.7 to 4.4; 55 to 59 |
| 30,000 stubs | 8.0, 7.0, 7.9 | 8.2, 7.3, 8.1 | 22.7, 17.5, 24.0 | 6.2, 5.6, 6.4 | 16.4, 11.7, 17.4 | 5.5, 4.0, 5.0 | 0.39 to 0.46; 86 to 118 |
| 512, Open MPI | 1.4, 1.3, 1.5 | 3.6, 3.4, 4.0 | 6.3, 7.3, 7.4 | 2.5, 3.5, 3.3 | 3.5, 3.5, 3.9 | 1.8, 2.4, 2.4 | 5.5 to 6.2; 25 to 30 |
| 5,120, Open MPI | 7.1, 6.9, 7.5 | 132, 138, 135 | 28.4, 32.5, 31.0 | 11.8, 13.1, 13.3 | 15.2, 17.5, 16.3 | 19.6, 13.2, 11.9 | 3.8 to 4.0; 129 to 141 |

The first three cases ended rightly every time, and the 512 ranks ran again 21.4, 19.9 and 19.1 s after a lost node. The runs of 5,120 reached the measurement's own time limit soon after their node was killed.
One more, at `4d4a820`, had time enough, and **ended rightly**. It launched in 9.8 s, made its first step after 150, moved in 38.3 (cut 20.8, restore 16.1), was cut in 21.4, ran again 46.1 s after the lost node,
and took 46.3 s to end. Until the first step, a proxy used 8.2 core-s and a node's ranks 50.

| A node's cost, which should at most double | 512 ranks | 5,120 ranks |
|---|---|---|
| The proxy until the first step, core-s | 3.19, 2.95, 3.39 | 6.10, 6.13, 6.21 |
| **The ranks until the first step** | 2.2, 2.1, 2.4 | **45.5, 47.9, 46.7** |
| The ranks in the move | 0.60, 0.60, 0.62 | 0.60, 0.64, 0.61 |
| The proxy in the next cut | 1.43, 1.60, 1.84 | 2.48, 1.80, 1.63 |
| **The ranks during that cut,** which lasts longer | 0.04, 0.07, 0.24 | **0.48, 0.47, 0.39** |
| The proxy's MiB | 366, 406, 424 | 393, 390, 388 |
| Its descriptors | 462, 465, 471 | 480, 482, 484 |

So the ranks' start misses that target by far. It has not been profiled, and may be Open MPI's own work or ranks that poll while 160 share a core.

**The next wall** is probably the stores. A restore of stub ranks, which has almost no bytes, costs them about twice as much as a cut. Their time at a launch grows with their number: 3.2 core-s for two servers and
10.8 for eight, at 128 nodes. The profile shows TLS handshakes, since each node opens several connections to each server.

## Earlier figures

From an idle machine before `e28670a`. With `benchmarks.wide_move`, 512 ranks on 16 nodes at three sites ran again 6.1 s after all their pilots were killed, and stdout and all 1,537 files were right. It needs about 25 GB
of memory and up to 15 GB of disk. With eight ranks and 1 GiB on one node, `benchmarks.move kill` cost 1.12 to 1.22 s, and a notice at 500 MB/s cost 3.41 to 3.54 s, of which the transfer needs 2.15 s.
