# One handshake for every connection, and gateways that only splice

## The problem

Compute nodes have no route off their site, some sites accept no inbound connection, every connection must be
authenticated, and a gateway has to carry gigabytes a second in Python. Control calls, chunks and MPI messages all cross the
same gateways, and three separate mechanisms would have meant three sets of security bugs.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| TLS on each hop, gateways route frames | The feasibility study measured 0.4 to 1 GB/s for TLS in a Python gateway | Too slow, and gateways would see plain text |
| TLS from end to end over spliced sockets | Gateways are cheap, but `ssl` copies through 16 KiB records in the proxies; the same study's figure applies to the ends | Fine for control, too slow for chunks and halos |
| Our own key exchange (X25519 and signatures), then AES-GCM | AES-GCM alone ran at 11.8 GB/s a core | Fast, but a home-made handshake is what a centre's security team would reject first |
| **TLS only to authenticate and to pass two fresh keys, then AES-GCM frames on the bare socket** | The speed of the third with the handshake of the first | Chosen |

The handshake runs over `ssl.MemoryBIO`, with a length before each flight, so neither end reads past it and the socket can be
handed to `splice` or to another thread afterwards. It costs two round trips. A dial between sites has four handshakes, two of
which cross the WAN: about five round trips with TCP's own. Connections are long-lived, so this was not tuned. [Stores' connections](shared-connections.md) later proved not to be.

## Things that fell out of it

- **No open relay.** The last gateway shakes hands with the target before it splices, and then tells the target to expect a
  second handshake. A port that is not a member's gets a ClientHello and nothing else.
- **Outbound-only sites** use the same trick in reverse: their gateways dial spare connections, on which the other side later
  starts a handshake. Two closed sites meet through a third.
- **A cut link** needs no routing protocol: the first gateway races the target site's gateways and then other sites',
  and tries last for 5 s whichever lost.
- **Clients** are members too, so the command line needs no HTTP API and reaches an outbound-only site's coordinator.
- **P-256, not Ed25519,** because the same certificates serve etcd, whose gRPC client does not offer Ed25519 by default.

## What failed: racing whole requests

The first version raced complete relay requests, half a second apart, at both the caller and the first gateway. It passed every
test on 32 cores. On two cores the demo failed in three runs of four, with no checkpoint ever reaching a second site: the stores
opened a burst of connections, handshakes took over half a second, and each dial became up to 2 x 4 x 2 attempts, which made
the handshakes slower still. All then timed out and were retried. The first guess was a fault in the lab's network; `ss` in
the gateways' namespaces showed queues of unread ClientHellos instead.

Now only the first half of one hop's handshake is raced, which is enough to show that a gateway is awake, and the request goes to
the winner alone. The stagger follows how long answers have been taking, and a process has four dials at most under way to one
endpoint, each with its full time limit.

## Pumps: a thread for each direction, or epoll

The study's fastest relay (5 GB/s) used two blocking threads and two pipes for each connection. At full scale a gateway has
thousands of mostly idle connections, and an ordinary account may hold only 64 pipes of 1 MiB (`pipe-user-pages-soft`); beyond
that the kernel hands out 8 KiB ones. So a few epoll threads serve all connections. The figures are in
`journal/figures/gateway.md`.

At first a direction borrowed a pipe while bytes were on their way, and each thread kept four spare. That still ran out: a
connection under back-pressure keeps its pipe, and a tiny pipe that got into the spares stayed there. I noticed only because
the same 4 MB halo run cost the gateways 0.9 cores at one time and 1.5 at another, with an exchange of 19 or 30 ms; 26
gateways of one account then held 202 pipes, against an allowance of 192 MB. (That is the evidence; I did not catch a tiny pipe in use.) Now a thread has one pipe of 512 KB, and copies
out what a socket will not take. The gateways then took 0.7 to 0.9 cores in every run.

## Silence is counted in ticks

A channel closes after four timer ticks with no bytes, not after a length of time. Measured by the clock, a process that thaws
from SIGSTOP would blame every peer at once, although their heartbeats are waiting in its sockets.

## Many sites at once

A lab of ten sites on a busy machine never came up: no agent joined. Every store server probed every other in the same instant. At 16 sites that
is 992 connections of four handshakes each, and a profile of a gateway showed nothing but handshakes. They ran into their 3 s limit, were repeated,
and went round third sites, which adds a gateway to each. A server now makes its first probes one after another. On four shared cores, with 16
sites, the start fell from 64 to 36 s, the gateways' CPU from 111 to 42 core-seconds, and no agent lost its coordinator (4 did before). One run
each, on a busy machine. The detours themselves were not changed: they are what keeps a job going when a link really is cut.
