# Gigabytes between sites

Two targets were missed: 4 MB halos over 20 ms took 0.82 of stock's time against 0.5, and one job carried 1.96 GB/s over 40 ms
against 2. Figures here are single runs on 16 cores of a 32-core machine whose other half was overloaded, so only large
differences mean anything. The current figures are in `journal/figures/messages.md`.

## The floor for 4 MB halos

Four ranks a node each send 4 MB across, so 16 MB go each way at each step. The last byte cannot arrive before half the round
trip, 10 ms, plus the time for 16 MB to pass the slowest stage. A real link of 100 Gbit/s adds 1.3 ms, and one of 10 Gbit/s
adds 13, which alone would miss the target. Stock takes 32 to 36 ms, since its handshake crosses three times. The target is
therefore 16 to 18 ms, and leaves 6 to 8 ms for everything.

`perf` on the first design, in core-milliseconds a step for both directions:

| Stage | Time | Of which |
|---|---|---|
| Routers, 4 processes | 79 | kernel 42%, interpreter 26%, cipher 12%, copies 11% |
| Gateways, 4 | 86 | kernel 73%, half of that the lab's virtual switches; interpreter 21% |
| The lab's delay line, 8 | 101 | kernel 61%, interpreter 28% |

One receiving process needed 23 ms a step, which was the exchange. But the sum matters too: 266 core-ms, half before the
delay and half after, on the 8 cores that no rank holds. So the lab's own floor was 18 ms or more on 16 cores, unless the
work shrank or the waiting ranks gave up their cores.

## What was tried

Each row builds on the rows kept above it.

| Change | 4 MB exchange, ms | GB/s over 40 ms | Kept |
|---|---|---|---|
| The first design | 22.7 | 0.43 (12 ranks spin on 16 cores) | |
| Four planes, each a pair of processes | 29.6 | 0.42 | Yes, with what follows |
| Ranks sleep after 0.3 ms | 29.8 | 0.70 | Yes |
| No copies of late packets | 27.5 | 0.82 | Rationed instead |
| A lane for each 2 MB in flight, not 512 KB | 19.5 | | 4 MB |
| Two planes in place of four | 21.0 | | No |
| Acknowledge a burst once in 3 ms | 19.4, and 19.3 without; gateways 0.9 cores, not 1.1 | 1.34 | Yes |
| A gateway naps 0.2 ms to gather a burst | 18.8, and over 150 on a busier machine | 0.94 | No |
| Wake the receiver once a frame (`SO_RCVLOWAT`) | no change | routers 3.9 cores, not 4.4 | Yes |
| One pipe a pump; look for late lanes every 20 ms, not 5 | 16.4 to 18.4 | 1.62 to 1.66 | Yes |
| Packets of 512 KB and 768 KB | | 1.64, 1.54 | No |
| Rings of 2 MB | 16.7 | | No |
| **Load a lane by a guess at its TCP window** | 16.7 | 2.18 | Yes |
| The same with windows of 64 MB between ranks | | 2.30 | No: memory |

Planes alone made things worse, which I did not expect. Each plane opened its own eight lanes, most of which then idled, and
TCP closes an idle connection's window: a packet given to such a lane took two to eight round trips, and held up all behind it.
A dump of the lanes showed delays of 200 to 450 ms beside others of 41. The window that matters is in the gateway, where the
router cannot read it, so the router keeps a guess that grows and shrinks by the same rules. Late packets were also copied
without limit, which on a busy machine put 1.7 bytes on the link for each byte of messages.

Threads were not tried in place of planes: the interpreter is a quarter of the work, and each hand-over of its lock is a
wake-up, which is the dearest thing in the profile. A plane is chosen by the sender alone and has its own ring at each
receiver, so that a pair of nodes needs four trunks and not sixteen.

## Pacing that outlived BBR

With planes, the exchange of 130 KB halos rose from 12.2 to about 15 ms. I blamed the scheduler: a router woken on a core where
a rank computes. Asking for turns of 0.3 ms (`sched_setattr`) moved nothing beyond the noise, in the lab or in a test of two
processes on one core, and was dropped. The cause was `tcp_pace_kick` in a profile that I already had. Lanes were changed to
Reno after they had connected, and a socket that has once run BBR stays paced, at twice its window per round trip. A window is
about twice the largest burst, so any burst, large or small, took a quarter of a round trip. Before planes, one lane's window had
been opened by four ranks. Choosing Reno before connecting gave 11.9 to 12.2 ms.

## Wrong guesses

- The first formula for a lane's load, delay times (1 + load / window), left any split as it found it, since the window follows
  the load. A recovered lane never won its share back, and an existing test said so.
- With two lanes a trunk and a steep price on load, a gateway slowed tenfold still drew packets: steps took 1.33 times as long.
  Load that fits the window now costs little, and a trunk with 2 MB in flight has a lane through every gateway.

## The miss: halos during a checkpoint's copy

The step's p99 should be at most 1.2 times that without a copy. It is 63 ms without, because the two sites fall out of step and
every other step pays both crossings. So 6 ms more each way, in one step of a hundred, misses the target.

To tell the link from the processors, a second program timed TCP resets between the sites, which involve no daemon. Both matter.
While 1 GB a direction is stored, hashed and copied, the 16 cores are 70 to 90% busy. And the link does queue, although the
copy is paced at 90% of it:

| Design, 4 Gbit/s and 20 ms | Link's round trip: median, p90, p99, ms | Step p99, ms |
|---|---|---|
| As it is: 90%, each 4 MB spread over 8 turns (three runs) | 22 to 25, 37 to 51, 52 to 74 | 91 to 96 |
| 80% of the link | 21, 31, 62 | 89 |
| 65% | 21, 23, 38 | 128, from one step of 209 |
| A start at 56% that rises to 90% in 0.6 s | 22, 36, 94 | 101 |
| Spread over 20 turns, with the streams that this needs (two runs) | 22 to 23, 52 to 54, 88 to 102 | 141, 155 |
| Spread over 24 turns with the old streams, which caps the copy near 67% | 21, 26, 38 | 80 |

The last row looked like the answer until I saw that the number of streams is fixed when a server starts. None was kept: a lower
share does not reach 1.2 either, and below 80% the copy misses its own target.

My reading, which I have not confirmed, is that the pace is set two hops too early. The store writes evenly, but whatever a slow
start, a loss or a late thread holds back waits in the gateway's socket, and then leaves as fast as TCP allows. The next design to
try is a bound at the link itself: clamp the windows of the copy's connections between gateways, so that together they hold one
round trip's worth. A centre that can give lanes priority on its link needs neither.

With the whole 32-core machine to itself, the same code gave 1.03 (0.97 to 1.14). So the shortage of cores was the larger cause, and
the reading above explains at most the rest.
