# What a message between sites pays beyond the wire

An ocean model waits for the other site 36 to 325 times a step, and each message took 0.45 to 0.55 ms longer than bare TCP over the
same emulated link. The target was 0.2. All figures are microseconds, from real processes in the lab on virtual machines, with sites
20 ms apart.

## The ledger

Each stage wrote the wall clock, which the lab's machines share. A figure is the median over about 170 messages of 8 bytes. A rank
and each router copy the message once each, beside the kernel's copies, and four processes wake up for it. None of the copies shows.

| Stage, on 32 cores | Before | With warm-ups | Also with nobody ever asleep |
|---|---|---|---|
| From `MPI_Send` until the sending router runs | 72 | 76 | 20 |
| Its Python: ring, packet, lane | 48 | 36 | 31 |
| Seal, `send`, and the first gateway's wake-up | 71 | 118 | 43 |
| That gateway's two `splice` calls | 56 | 52 | 67 |
| The link beyond its 10 ms, and the second gateway's wake-up | 234 | 157 | 139 |
| That gateway's two `splice` calls | 77 | 52 | 68 |
| The receiving router's wake-up | 39 | 33 | 0 |
| `recv` and open | 53 | 36 | 52 |
| Into the ring, and out at the rank | 38 | 32 | 28 |
| Sum | 688 | 592 | 448 |

Bare TCP took 200 to 330 beyond the 10 ms in the same sitting. That is the lab's own share: the delay line wakes twice for each frame.
A wake-up can overlap the `send` that causes it, so those two stand in one row. The last column has one warm-up, not two.

I had put the cost down to wake-ups. With every process polling and no warm-ups, a message was no faster (10,723 at the tenth
percentile, against 10,600). With a link of 0.2 ms, where the same code runs all the time, the two routers' four stages took 58 in place
of 272 (8 cores, polling). So the bottleneck is cold caches: the code runs once in 10 ms, on a host that does other work in between. What is left when
all is warm is mostly three TCP sends and three receives where bare TCP has one of each. In the lab a send also runs the switch and the
receiver's stack.

## What was tried

| Way | Median one way, beyond 10 ms | Kept |
|---|---|---|
| Before | 805 | |
| Acknowledge 3 ms later, out of the reply's way | 832 | Yes: it is what lets warm-ups share one acknowledgement |
| One empty packet about 1.3 ms ahead of the expected message | 638 | |
| The same, 0.8 ms ahead | 767 | No: it is often late |
| **Two, 1 ms apart** | 565 | Yes |
| Four | 627 | No |
| One, and routers that poll | 628 | No: a core for each of up to eight processes |
| One, and routers and gateways that poll | 571 | No |
| An empty packet every 1 ms; every 0.2 ms (8 cores, where it was 985 without) | 535; 529 | No: 32,000 packets a second for one job of 8 nodes |

Two warm-ups beat one because TCP acknowledges every second small segment inside the read. After one, the real packet paid for that at
each hop: the gateways' first `splice` took 23 to 26 in place of 12.

A rank also rings its router through a connected socket now. The path that it looked up before leads through `/proc`.

Warm-ups at first followed any rhythm up to 200 ms. With a rank on each of 8 cores, halo steps of 40 ms then took 58.1 and 59.7 ms against 55.0 and 56.4,
since the empty packets took cores from ranks that were computing. They now go only where the pauses are at most a round trip.

Reaching 0.2 ms needs a process taken out of the path. A rank that sealed and sent its own messages would hold keys and bypass the
proxies, and without gateways a compute node has no route to another site.

The first trials showed no difference between any of these ways. The lab gives its processes a `/tmp` of their own, so none had
read its settings. That did measure the noise: 10% from run to run.

## Many ranks, and three sites

A collective waits for the slowest of its paths, six of them on three sites, and so pays the tail of these figures. On 3 x 8 ranks an allreduce took
1.05 to 1.17 times its limit under each of these ways, and 1.26 when ranks slept in place of polling. The host withheld the virtual cores for 18 and 32 s in those two sittings, and for under 1 s on two sites.

| Way, 2 x 12 ranks; the limit is 10,200 | 8 B one way | Allreduce | Halo of 1 KB | Kept |
|---|---|---|---|---|
| As it is | 10,608 | 10,592 | 10,970 | |
| A rank that has polled for 0.3 ms yields its core every few microseconds | 10,644 | 10,650 | 10,916 | No; nor did it gain on 8 full cores |
| The same, with `pause` between polls | 10,516 | 10,525 | 10,978 | No: the same as without on full nodes |
| The same, with one plane | 10,525 | 10,581 | 10,720 | No: bandwidth needs four, and a stream cannot change its plane |

## Halo steps on full nodes

With 24 ranks and the whole lab on 24 cores, a step of 40 ms took 55.7 ms where the floor is 50. A trace of the scheduler (8 ranks on 8 cores, 57.0 ms) showed
where that goes. In each step the routers ran for 14 core-ms, the gateways for 7 and the delay line for 9, and ranks stood still for over 0.5 ms nine times, half of them behind
the gateways and the delay line. On a real cluster those are on other machines. `--full-nodes` therefore gives each node just its ranks' cores,
which its proxy and router must share, and gives the rest of the lab the others.

| 2 x 12 ranks, 130 KB halos, ms; one run each | Mean | p99 |
|---|---|---|
| Free cores | 51.6 | 63.1 |
| Full nodes (two runs) | 52.1; 52.2 | 69.6; 70.7 |
| The router asks for turns of 0.1 ms | 51.5 | 60.0 |
| Ranks poll in place of sleeping | 52.2 | 72.2 |
| One plane; two | 51.3; 51.8 | 63.8; 65.6 |

I kept the short turns on the strength of that one run, and was wrong. Three later runs gave 52.0 and a p99 of 69, as without them. Worse, the exchange of 4 MB halos took
21.5 ms where it had once taken 15, and a job carried 2.3 GB/s over 40 ms where it had once carried 3.4. On a busy machine that exchange took 31.9 ms with short turns, 23.7 without, and 24.8 at `e28670a`.
They are now only in `alternatives/short-turns-for-routers.patch`.

## A copy beside 24 ranks on full nodes

`messages.py copy --ranks 24 --full-nodes` raised, because no step fell in a copy's window. The first guess, that the job was simply too short, was only half right:
twice as many steps did not help. The job's story showed the first cut stored after 7 s and counting after 36, with three more cuts written meanwhile.

With one cut alone (`one-copy`) it counted after 31 s, so the later cuts and the shared disk were not the cause. Each way, 3.3 GB needs 6.5 s of the link. The host was
busy (about 40 s of stolen time in that minute, and steps of 59 ms before any cut), and the gateways' pacing backs off at 1 ms of extra delay. So it probably took the emulated link's
jitter for a queue. That was not isolated, and is the next thing to try: a paced copy beside a noisy link can be five times slower than the link allows.

Taking the windows apart also explained the missed mean "during a copy". The copy itself adds 4% to a step. Writing the cut adds 23% while it lasts, since it runs on the ranks'
cores, and with a checkpoint every 6 s a cut is nearly always being written.

## Figures before and after

| | Before `e28670a`, idle host | `e28670a`, busy host | `35bfa3e`, in turn with it |
|---|---|---|---|
| 4 MB exchange, ms | 15.0 | 20.6 | 20.8 |
| GB/s at 10 ms; at 40 ms | 4.61; 3.39 | 2.80; 2.19 | 2.86; 2.39 |
| Start of 512 ranks, s | 1.88 | 2.58 | 2.90 |

So the first two fell with the host, and not with the code. The start is 12% slower, which was not profiled. In the oldest runs one, two and four gateways a site gave the same
3.4 GB/s at 40 ms, and `fb34c54` gave 0.63 and 0.71.
