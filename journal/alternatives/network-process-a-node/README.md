# One process on each node owns the network

The design that lost to [the lower half](../../network-carrier.md). A *porter* on each node is an ordinary program of the site's, with the only
libfabric endpoint. Each rank shares two rings with it, so a rank holds no library, descriptor or device, and the proxy could drain it alone.

| File | Holds |
|---|---|
| `porter.c` | The node's process. Records that are ready for one node share a packet |
| `rings.c`, `rings.h` | The rank's side |
| `ofi.c`, `net.h` | Packets over libfabric |
| `files.c`, `link.h` | The files through which the processes find each other |

To build the porter: `cc -O2 -D_GNU_SOURCE -o porter *.c -lfabric`. It was measured inside Towline at `eda2cb8`, over the `shm` provider, on six cores of a
busy virtual machine. Each figure is the median step over that of stock MPICH on shared memory.

| Model and step | Nodes x ranks | TCP | The lower half's prototype | Porter |
|---|---|---|---|---|
| ROMS, 39 ms | 2 x 3 | 1.21 | 1.00 | 2.1, with no spare core |
| ROMS, 11.6 ms | 2 x 3 | 1.78 | 1.33 | 3.2, likewise |
| MITgcm, 14.4 ms | 2 x 3 | 1.32 | 1.05 | 2.7, likewise |
| ROMS, 32 ms | 2 x 2 | 1.17 | 1.07 | 1.11, on its own core |
| ROMS, 10.7 ms | 2 x 2 | 1.57 | 1.25 | 1.16, likewise |
| MITgcm, 13.8 ms | 2 x 2 | 1.37 | 1.04 | 1.04, likewise |

It is the safer design, and with a core of its own it is as fast: 2.2 µs for 8 bytes, and 2.5 million messages a second. It lost because full nodes have no
such core, and because it serves a node's ranks in turn. A porter that sleeps was not built; it would pay two wake-ups for each crossing. One run of five
hung after a move, for a cause that was not found.
