# How messages travel

Every rank runs the MPICH of the `mpich` wheel, whatever MPICH it was built with or its `RPATH` names. Towline replaces the layer that
moves bytes, and the common [collectives](#collectives). [performance/messages.md](../../docs/performance/messages.md) and
[performance/collectives.md](../../docs/performance/collectives.md) have the timings.

## Paths

| Between ranks | Path | Encrypted |
|---|---|---|
| On one node | A ring in shared memory. A collective's large blocks are read straight from the sender's memory, where the kernel allows | No |
| At one site, at first | The two nodes' routers, over TCP | No |
| At one site, after a few messages | A TCP socket of their own. A rank has up to 24, and keeps half of them for its busiest peers | No |
| At one site that has a fast network | [The site's libfabric](networks.md), once the pair has passed its check | No |
| At two sites | The two nodes' routers, through the gateways | AES-GCM, from the sender's router to the first at the other site |

A proxy starts a router for each job that has other nodes. The proxies authenticate every connection, and no key enters a
rank.

A router has one plane, or up to four if the job spans sites. A plane is a sending and a receiving process, and all that one
rank sends takes the same plane. Its connections to another node are called lanes: between sites up to 16, through different gateways.
A packet takes the lane that should deliver it soonest, and is kept until it is acknowledged.

From ten nodes on, connections grow with the nodes and not with their square. Each router then has a switch, with a *trunk* to one node of
every other site and to eight of its own. Switches pass packets on, in at most three hops inside a site of 512 nodes. A plane dials lanes
only to a node that gets a tenth of its packets for that side of the gateways, or 4 MB inside the site, and to at most eight nodes at other sites.

| Fault | Effect |
|---|---|
| A gateway dies, or a packet is altered | The lane's packets go again on the others, and it is dialled anew |
| A lane takes twice as long as the good ones, plus 10 ms | Its packets are copied to the others, and it gets only trial copies until it recovers |
| A gateway's host vanishes | Within 2 s, every daemon and proxy ends its connections through that gateway, and dials another |
| A gateway's process hangs on a live host | Lanes avoid it at once, or within 3 s if all of them used it. Cuts, file operations and calls to stores leave it within 3 s. Other connections leave it after half a lease, 10 s by default, so a checkpoint may count that much later |
| The link between two sites is cut, one way or both | Connections end likewise, and go through a third site if there is one. About 5 s after the link is back they return to it |
| A node that passes packets on hangs | They go round it within 3 s |
| The job's messages fill a link, so that acknowledgements come late | They wait their turn. A fault on that link is then answered up to 30 s later |
| No lane works | The ranks wait, the job reads `paused`, and it goes on when a lane is back |
| A socket between two ranks breaks | The job restarts from its newest checkpoint |

## Collectives

MPICH is told that each rank is its own node, so that no sum depends on the placement. Towline therefore runs the common collectives
itself, along the real nodes and sites. It adds in the order of MPICH's own trees, and so gives MPICH's bits on any placement.

| Calls, blocking or not | Between nodes and sites |
|---|---|
| Barrier, allreduce, reduce, allgather, allgatherv | Each node combines its ranks' data first. The result waits for one crossing between sites |
| Broadcast | No byte crosses to a site twice. From 32 KB on it is sliced among the ranks, except in the `MPI_Ibcast` of Open MPI and Intel MPI |
| Alltoall, gather, scatter | Blocks up to 32 KB are bundled by node; up to 8 KB with 64 ranks a node. An alltoall with up to 64 KB for each pair of nodes sends one message between them |
| Gatherv, scatterv, alltoallv | A rank waits only for those that it trades with. Over TCP within a site, ranks of a node that are in a blocking call together combine their small blocks |

These stay with MPICH, and may cross between sites several times:

- Scans, reduce-scatter, alltoallw, and neighbourhood and persistent collectives.
- A reduction with a user's operation, a derived type, or a pair with padding such as `MPI_DOUBLE_INT`.
- Reductions on a communicator whose ranks have differed in rounding or flush-to-zero mode, at `MPI_Init` or in a blocking call
  in which all hear from all. Until such a difference has been seen, each addition runs in a mode that depends only on its operands' ranks.
- Intercommunicators, communicators with spawned processes, and programs that use only sessions.
- Everything, if a rank starts with a variable `MPIR_CVAR_*_ALGORITHM`, `*_JSON_FILE` or `*_SHORT_MSG_SIZE`, or with one that changes
  the layout of tags, such as `MPIR_CVAR_CH4_OFI_TAG_BITS`.

As the standard allows, a rank may wait for others of its node in any of these calls but the last three.

After a move, a communicator uses the plan of the old placement for one more blocking call, or for eight non-blocking calls. A communicator
that makes only reduce, gather, gatherv, scatterv and alltoallv calls switches later: once its run of such calls is longer than the longest
that any rank had reached before the cut. All communicators share 11 counters for this, so one communicator may have to pass another's
count, which costs time and changes no result. Blocking and non-blocking calls count apart.

A non-blocking collective advances while its rank waits in any other call. `MPI_Comm_free` returns at once. If a request of such a collective
is left, MPICH runs the communicator's delete callbacks in the first blocking call that ends after that request has gone. Delete callbacks may
communicate, also those that `MPI_Finalize` calls. `MPI_Finalize` then waits for all ranks, and drops collectives that are still unfinished.

## One-sided calls

A put or get travels in the same streams as messages, and is carried out when its target next calls MPI. `MPI_Win_sync`
counts as such a call. While a rank has a window and makes no call for 10 ms, a thread of Towline's serves the others' accesses: under Open MPI
all of them, and under MPICH puts and gets of contiguous data in an epoch that is already open. An access that reaches outside the target's
window ends the job with that cause. There is no such thread under `-fsanitize=thread`.

## Checkpoints

A cut may fall at any moment, even inside `MPI_Init` or after some ranks have exited, and never waits for the program to
receive anything. What is in flight is stored by pair of ranks. A restored rank reads that first, wherever it and the
sender now run. Every kind of handle works afterwards: communicators, datatypes, pending and persistent requests,
windows, files and sessions.

## Memory

A message that fits the receiver's window is sent at once, with no handshake. Any other waits in the sender's buffer
until its receive is posted.

| Limit | Value |
|---|---|
| A sender's window at one receiver | 64 KB to 1 MB at first; it grows with use to 32 MB |
| Growth of all windows at one receiver | 128 MB |
| Data in flight for receives that are already posted | 16 MB a sender |
| Rings | 1 MB each, at most 13 a rank; less where `/dev/shm` is small |
| Rings for small collectives | 4 KB for each pair of a node's ranks; none where `/dev/shm` is small |

MPICH takes 4 KB in each rank for every rank of the job, which no setting changes.

A flood at a slow receiver slows the senders. Programs that count on MPICH buffering any number of small messages run too: a receiver that holds back
messages of at most 64 KB, and receives nothing from their sender, makes ever more room. 1 GB takes 16 s, or eight times as long while other messages come. The
growth stops 16 MB below `--memory-per-rank` or when the node has 1% left. After 10 minutes there it goes on, and the job may fail as out of memory.

Intel MPI buffers long messages too. So if the ranks of a program built with it seem to have waited for each other in `MPI_Send` for a second, one
takes the message in: up to 128 MB in all, and a quarter of its spare memory.

## Waiting

A rank that has a core to itself polls for 100 ms before it sleeps, or for 0.3 ms while it passes more than 64 KB an exchange to other sites, since the router
then needs the core. Where ranks outnumber cores it sleeps after 2 ms. It never sleeps in a test or probe that does not block, or once a second thread has called MPI; it then yields the core
between polls.

## What differs from `mpiexec`

| Feature | Under Towline |
|---|---|
| Order of a floating-point reduction | The same under every placement and restart. It may differ from `mpiexec`'s, which depends on the nodes |
| A collective's block that is shorter than its room, against the standard | Is taken by the `v` forms, and by gather and alltoall if all ranks send one size. Allgather and allgatherv fill it up from the sender's own row. Anything else is an error |
| `MPI_COMM_TYPE_SHARED` and splits by hardware | The library takes each rank for a node. Wrappers show the program its [cell](../cells.md), and carry out shared windows. |
| `MPI_Get_processor_name` | [`rank-N`](#host-names), so that grouping ranks by name also leaves each alone |
| `MPI_LOCALRANKID`, `MPI_LOCALNRANKS`, and Open MPI's like | 0 and 1 on every rank |
| `PMI_RANK`, `OMPI_COMM_WORLD_RANK` and their sizes | A job that is not seen to run an MPI program, such as a farm of serial programs, gets both |
| `MPI_Wtime` | Starts as in MPICH, with the seconds since the full hour, and leaves out the time between a checkpoint and its restore |
| `MPI_Comm_connect`, `MPI_Publish_name` | Work inside one job. A connect gives up after 180 s, or as its info or MPICH's setting says, not counting the time of a move |
| `MPI_Comm_join` | Works if the two nodes can reach each other, which those of two real sites cannot: the program's `connect` then fails, and stderr says to give one `--site`. No checkpoint is taken while the program's socket is open |
| `MPI_Comm_spawn` | The new processes share their parent's node: see [spawn.md](../../docs/mpi.md#spawned-processes) |
| MPI in `--before` or `--after` | Each program is a world of one, as when it is started without `mpiexec` |
| `MPIR_CVAR_*` | Passed on, except the few in `pilot/fabric/environment.py` |

### Host names

Each rank is a host of its own, called `rank-N`, on every node and after every move. A spawned process is `rank-N-M`. MPI,
`gethostname`, `uname`, `/proc/sys/kernel/hostname`, `/etc/hostname` and the rank's children all give that name. Inside the job it
resolves to the address of the node that the rank is on now, and a reverse look-up of that address gives the node's own name. A licence
that is tied to a host name does not match.

### From MPICH 4

A program built with MPICH 4 or Intel MPI runs on MPICH 5.0.2, and keeps these ways of its own MPI. For the last four, the library that it was
built with must be found at submission.

- Logical reductions take Fortran's integers and all reals, and any reduction takes `MPI_CHARACTER`. One-sided accumulates take no logical operation on reals.
- A call that fails returns its error also after the program's own error handler has run, as up to MPICH 4.2.
- A message that was never received is dropped in `MPI_Comm_free` and `MPI_Finalize`.
- `MPI_Get_version` gives the version that its own MPI gives.
- `MPI_Cart_sub` that keeps no dimension gives `MPI_COMM_NULL` on all ranks but one.
- In a neighbourhood all-to-all, the blocks of a rank that is a neighbour twice over arrive in its own MPI's order, which may not be the standard's.
- With Intel MPI, a broadcast's root may send less than the others have room for, [as with Open MPI](../../docs/mpi.md#open-mpi). A collective's input may be its output.

It sees an `MPI_TAG_UB` of 1,073,741,823, where Debian 12's MPICH 4.0.2 has 268,435,455.
