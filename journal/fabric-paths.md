# Which way bytes travel between nodes

## Inside a site: through the proxies, or rank to rank

Both were built. The product starts every pair on the routers, and gives it a socket of its own after 64 records.
`alternatives/site-traffic-through-routers.patch` turns the second step off.

| Two nodes, medians of three runs | Through the routers | Rank to rank | Stock TCP |
|---|---|---|---|
| 8 B one way, µs | 176 | 9.3 | 13 |
| 4 MB one way, ms | 3.1 | 2.6 | 2.0 to 2.4 |
| 300 reductions a step, ms | 88 | 12.3 | 14 to 18 |
| Halo step of 40 ms, ms | 41.3 | 40.4 | 40.4 to 40.8 |

For halos alone the routers would have done.

Rank to rank won on latency, which is what a solver's reductions pay for. It costs three things:

- A cut has to get bytes out of the kernel. The proxy keeps a copy of each descriptor, reads it dry while the ranks are
  parked, and leaves the bytes in a file that the rank reads first. Feeding them back through the router's ring, which I
  designed first, is wrong when a cut is given up: older bytes of the same stream may still be on the network.
- Nothing is kept for resending, so a reset connection restarts the job. A partition only stalls it.
- Each socket is a handshake and a descriptor. With 512 ranks in an all-to-all that would be 130,000 connections, so only busy
  pairs get one, 24 a rank at most, and the routers stay for the rest.

## The router is not in the proxy's process

The proxy hashes and sends gigabytes during a checkpoint. A thread would wait up to 5 ms for the interpreter lock at each
message, so the router is a process. It then became two: lanes carry data one way, so sending and receiving share no state,
and one thread had to encrypt a step's halos before it could decrypt the other side's.

## Between sites

Each lane acknowledges by count, and a packet goes to the lane that should deliver it soonest. A lane that falls behind has
its packets copied to others; the receiver drops duplicates anyway. A shunned lane is tried with copies of real packets,
because a throttled gateway answers an empty probe as fast as a healthy one.

The kernel's default here is BBR. It paces a burst at the rate that it measured before, and all but stops for 200 ms every
ten seconds. One run each, 20 ms round trip, quiet machine:

| | BBR | Reno | Stock |
|---|---|---|---|
| Exchange of 130 KB halos, ms | 13.0 | 12.0 | 19.3 |
| Its step's p99, ms | 69 | 61 | 60 and 74 |
| Exchange of 4 MB halos, ms | 29.3 | 27.3 | 35.0 |
| GB/s across 40 ms | 2.06 | 2.16 | |

I first had every socket changed, which was a mistake. Inside a site Reno added 2 ms to each halo step (41.7 to 42.8 ms against
40.4), for a reason that I did not find. Switching a rank's socket back to BBR gave a stall of 240 ms in 3 runs of 10. Only
sockets that lead to another site were changed then. [collectives.md](collectives.md#the-cold-start) has the likely reason, and the later change.

Large halos, throughput and halos beside a checkpoint's copy are in [fabric-bandwidth.md](fabric-bandwidth.md).
