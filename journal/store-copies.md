# Copying checkpoints without hurting the job's messages

**Problem.** A copy must fill the link, and the halos that share it must not queue behind it. The prototype got both by pacing
four long-lived streams at 90%. A store has several servers, and many streams that start and stop.

Giving each server a fixed share of the link wastes it when chunks lie unevenly or a server is down. So one server hands out
turns for its site. Two ways to use a turn were built, and timed alternately with `benchmarks/store.py` (1 GiB, 1 Gbit/s,
20 ms, three runs each; the idle p99 is 21 ms):

| Design | Over the floor | Small message p99 |
|---|---|---|
| Send in the turn at the whole rate, and catch up when late | 1.13 to 1.14 | 66 to 70 ms |
| **Spread over up to 8 turns, and never catch up** | 1.17 to 1.18 | 33 to 37 ms |

The first is `pacing.py` with `_SPREAD_TURNS = 1`, and `wire.py` with a large `_CATCH_UP_S`. The wrong guess was that a right
average rate was enough. It filled the link's whole 50 ms queue. The likely cause, which was not traced: a stream that has been
idle is in slow start, falls behind, and then overlaps the next turn at twice the rate.

The second still added about 14 ms at p99. What removed it was having fewer streams. Each server ran 16, so at 1 Gbit/s each
stream waited most of a second for its turn, which is long enough for TCP to fall back into slow start. A server now runs its share of
what fills the link, and half as many again. In one run on a busy machine p99 was then 22.4 ms against 20.9 idle, at the same 1.18 times the
floor. The explanation was not traced, and the hints changed in the same step.

The last tenth of the link is only of use to a job that spans it. The coordinator knows of those, and tells the stores with each probe,
so other copies take 97%. Backing off on measured delay would need no such word, but a busy server's own event loop adds 5 to 10 ms to
any round trip that it measures, which is more than the queue to be detected. That was not built.

[store-throughput.md](store-throughput.md) has the profile of faster links.

## Threads, not a Channel

A Channel would copy and encrypt each 4 MiB chunk on the proxy's event loop. The store has its own framing over the same
authenticated links, with blocking sockets in threads. The price is paid by small requests: with three hand-overs to threads,
8,192 reads of 8 KiB took 10.8 s. Handling small messages on the loop brought that to 5.2 s (one run each, on a busy machine).
