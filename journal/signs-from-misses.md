# The need for whole cells is found from a miss

A list of calls said when ranks might share something. It lacked Unix sockets, UDP and the listeners of one-task steps, which gave wrong answers. It also had false entries, such as a signal to an absent process.
Those cost a restart, and failed the job where no site holds a cell, which is the usual script for nodes of 128 on sites of 64.

Now a process that is about to miss something asks its proxy. That asks the other nodes, in the way that names in `/dev/shm` are asked for, and only those with a part of the cell look.
If one has it, the incarnation ends and the process never sees the miss. If the cell is on one node, no other is asked.

| Option | Why not |
|---|---|
| Keep the ids of ended children in the image | The list grows without bound, and misses grandchildren. |
| Ask about a signal only once the kernel has missed | A move between the look and the signal would lose it. And a job would fail or not by its placement. So a signal to any process that is not the rank's own asks, and the proxy looks on its own node too. |
| Note each Unix socket at `bind` | A restore makes sockets without that call. The kernel's list needs no upkeep. It has a path as it was given, so the socket's file is looked at too: by the list alone, `0/socket` passed for `1/socket`, which the random test found. |
| Count every Unix listener as a sign | It would restart or fail each job that uses `multiprocessing` within a rank. |
| Ask for each datagram to the loopback address | A round trip through all nodes for each, since a "no" cannot be kept. |

A call that has missed a Unix socket is made once more after the question, since the job may have been restored with whole cells in between.

## Cost

A miss in a cell that lies on several nodes now takes a round trip through all of the job's nodes. Four ranks of one cell on two nodes each made the call in a loop, three times under each version in turn.
The machine was very busy, with a load of about 200 on 32 cores. The times are for one call, in microseconds.

| Call | Calls | `27477069` | Now |
|---|---|---|---|
| `kill` of an ended child | 20 | 22, 11, 10 | 21,747, 25,861, 24,208 |
| | 500 | 171, 62, 32 | 11,290, 11,370, 9,266 |
| `connect` to no Unix socket | 20 | 106, 49, 27 | 18,221, 25,143, 18,028 |
| | 500 | 327, 180, 94 | 5,496, 6,584, 4,422 |
| `stat` of the rank's file in `/dev/shm`, which now looks at [other jobs' notes](bugs/member-reads-another-members-table-in-dev-shm.md) | 20 | 765, 875, 308 | 8,172, 9,255, 3,129 |
| | 500 | 4,326, 947, 854 | 1,015, 2,510, 823 |

A signal to a living process of the rank's own, and a connection that succeeds, ask nothing. A wide job whose ranks all miss at once was not measured.
