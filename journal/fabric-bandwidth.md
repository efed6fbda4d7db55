# Gigabytes between sites

Two targets were missed: 4 MB halos over 20 ms took 0.82 of stock's time against 0.5, and one job carried 1.96 GB/s over 40 ms
against 2. Figures here are single runs on 16 cores of a 32-core machine whose other half was overloaded, so only large
differences mean anything. The current figures are in `docs/performance/messages.md`.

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

## Wrong guesses

- The first formula for a lane's load, delay times (1 + load / window), left any split as it found it, since the window follows
  the load. A recovered lane never won its share back, and an existing test said so.
- With two lanes a trunk and a steep price on load, a gateway slowed tenfold still drew packets: steps took 1.33 times as long.
  Load that fits the window now costs little, and a trunk with 2 MB in flight has a lane through every gateway.
