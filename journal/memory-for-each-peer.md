# What a rank and a proxy keep for each peer

A rank grew by 5.3 KB for each rank of its job. The target is 100 bytes.

## MPICH's address table stays

An entry of `MPIDI_av_table_t` is a union over the network modules. UCX's member is `dest[MAX_VCIS][MAX_VCIS]`, and the wheel is compiled with UCX and 64 VCIs, so an entry has 32,784 bytes. `MPI_Init`
writes a few words of each, which makes one page of 4,096 bytes resident for each peer. I read that in the sources of 5.0.2, and a log of `calloc` calls shows the table: 25,178,120 bytes at 768 ranks.

No setting changes it: `MPIR_CVAR_CH4_NUM_VCIS=1` and the choice of the OFI module were set already. It is 21 MB a rank at 5,120 ranks and 123 MB at 30,000. A build with `--with-device=ch4:ofi` would
have entries of 40 bytes, but Towline would have to build and ship its own MPICH. Sharing the table's pages among a node's ranks would tie images to a private layout of MPICH's. Neither was tried.
Open MPI has no such table: its ranks grew by 1.15 KB a peer before the changes below.

## Towline's own share

| What | Bytes a peer before | Now |
|---|---|---|
| `struct peer`, filled in at the start for its credits | About 290 | Credits count what has been spent, so an unused peer is all zeros, on pages that nobody touches |
| `struct route` | 104 | No carrier means the router's. A restore writes only the routes that were used |
| The planner's scratch arrays, which were zeroed and then kept in the pool | About 900, by subtraction | Above 512 ranks they are fresh pages, which go back to the kernel. Smaller jobs, and plans made at every call, keep the pool, since a mapping costs system calls |
| The node's file `addresses` | 256, in each node's memory | 4, and 256 for each node |

I had put the third down to MPICH too, until the log of its allocations showed nothing else that grows.

| `benchmarks/every_pair.py --sites 1 --slots 64 --calls 0` | Before | After |
|---|---|---|
| Private KB of a rank among 576 | 6,268 | 5,580 |
| Among 1,152 | 9,292 | 7,976; 7,964 |
| Bytes a peer | 5,376 | 4,260; 4,239 |
| Beyond MPICH's table | 1,280 | 164; 143 |

That is rank 0 after a barrier, and the remainder is about 20 pages. It is still above 100 bytes, and was not taken apart. It includes MPICH's smaller tables, 20 bytes of placement and layout, and a
page of each table for each distant partner. Every move adds 8 bytes for its placement. A peer that a rank does talk to still costs 400 bytes.

## The proxy's scans

Four loops read every local rank's counters for every peer, one of them four times a second. That took 202 ms a pass at 65,536 ranks, and reading the sparse file also made all of it resident.
The mailbox's layout cannot change, since restored processes map it. So `Mailbox` asks the file which pages have been written (`SEEK_DATA`), and reads only those.

At 1,152 ranks that alone was a loss: 2.8 core-seconds in 18 idle proxies against 2.1, since a barrier's partners touch most of five pages. The search for busy pairs now also skips a rank whose rings
to the router have not moved, which gave 1.5. If ranks have talked to thousands, it keeps to 2% of a core. `profile` keeps only the heaviest pairs, and no list of all.

The largest proxy had 151 MB on 16 nodes of 64 ranks, beside a median of 85. It now has 94 beside 89. Files and the lead changed at the same time, so that gain is not attributed.
