# The coordinator commits, then acts

**Problem.** Every promise has the form "nobody sees X until Y is stored", over a control store that is either a local fsync or
two WAN round trips away. A launch storm is 300 epochs at once.

| Design | Verdict |
|---|---|
| One compare-and-swap for each decision, awaited in its handler | Each handler has to cope with the state changing while it waits, and with an unknown outcome. At two 40 ms round trips each, 300 serial commits would take 24 s. Not built. |
| Memory runs ahead; all output waits for one fenced batch (chosen) | The state is synchronous and pure, so the simulation drives the same code. A failed commit has one remedy: drop everything and load again. 300 placements were one commit of 601 records. |

The fence is the term alone. The epoch needs no compare, because one writer holds all of a job's record: storing the next epoch and
dropping the old one's uncounted cuts are the same write.

Orders are level-triggered. The stored record says what should be true, and the order is repeated until a report shows it. So there
is no outbox to store, and a failover, a reconnection and a lost message are one case.

## Status must not wait for the disk

At first a status request waited for the batch like everything else. With stub ranks at full scale (`benchmarks/control_plane.py`),
the median was 5 ms, but p99 was 903 and 1,071 ms in two runs on a busy machine. I guessed at the scheduler's pass, or at encoding
700 jobs for the largest user. Logging slow batches showed otherwise: sealing took under 0.1 s, and commits 0.2 to 0.8 s, while 300
checkpoints made eight stores and three etcd members fsync on one disk.

| Option | Verdict |
|---|---|
| Answer from memory at once | Shows `completed` before it is stored. The simulation's checker catches this as a broken build. |
| Answer from the last committed statuses, with no check | A deposed leader takes back what its successor has said. Also caught as a broken build. |
| The same, with a quorum read for each batch of requests | etcd's read goes through the loop that is waiting on the fsync, so I expected the same stall. Not built. |
| The same, under a read lease (chosen) | A read costs no round trip. A new leader must stay silent for one read lease. |

A read lease of 1 s took a failover at full scale from 2.8 to 3.7 s. Loading 10,000 records takes 0.5 s anyway, so the lease is
0.5 s, and overlaps with that. `journal/figures/coordinator.md` has the current figures.

## What a story costs

A member makes hundreds of story lines, and a key for each would put a million keys into every failover's load. Lines are packed 16
to a page, and pages stay encoded in memory until someone asks.

With the read lease, p99 was 86, 87, 108 and 158 ms at a load average of 35 to 60. A profile of the leader then showed 28% of its time
in TLS handshakes: each copy under way has its own connection, and 300 checkpoints start 600 at once. Copies now take turns, eight to a
site, and one that lasts over 0.5 s gives its turn up. One run with four turns gave 58 ms, but three with eight, at a load average of up
to 71, gave 103 to 1,021 ms. So the machine's noise is larger than the effect, and the gain is not shown.

On an idle machine the same code met the target in all three runs, so what remained was the load of other work. It still missed during
the eight seconds in which 300 gangs launch at once.

## Status while 300 gangs launch

I guessed at the garbage collector, and at fifty watchers being woken by every batch. Raising the collector's thresholds left p99 at 205 ms. A
sampling profile misled too: it showed the leader half idle, and busy mostly with statuses. The log of slow batches had the answer, which was one
seal of 256 ms. Pilots that arrive over seconds hide how bad that can be, so the benchmark gained a phase in which all slots come free at once.
That gave one seal of 465 ms and a p99 of 437 ms. Profiled alone, 90% of the seal was placement, most of it listing free nodes for each of 300 gangs.

| Option | Verdict |
|---|---|
| Make that listing faster | The pass still grows with the burst. |
| Seal in a thread, and answer from the bulletin meanwhile | Every agent's message would have to queue for the state, and the simulation cannot replay a thread. Not built. |
| A pass places at most ten gangs, and the next is due at once (chosen) | 30 seals of 3 to 30 ms in place of one of 527. p99 fell to 37 to 59 ms in both phases (stub ranks). |

## What outlives a leader

The scheduler's queue waits, loss rates and bandwidths are one opaque record, written every three leases while there are pilots. No promise rests
on it, so a damaged one is logged and dropped.
