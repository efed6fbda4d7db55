# Serving the urgent transfer first, with no known bandwidth

**Problem.** A move's copy shared the link evenly with periodic ones, and took about twice its time alone. The only control was pacing at a stated
rate, and a new deployment states none.

| Option | Why not |
|---|---|
| Pause a periodic stream between two frames | Whole messages are already in the sockets of the sender and two gateways by then. |
| Only queues by urgency in the gateways | They splice sealed bytes, and the queue that matters is at the link, behind them. They were [added later](#gateways). |
| Learn the rate in the stores, and pace by turns | A paced copy only ever measures its own pace, so one low estimate stays. |
| **Bound the time that a message takes, and give out places in order** | Chosen. If n messages under way take t, then n T / t take T, whatever the rate. |

Only the last was built, in three forms. A cut of 512 MiB to two sites at 2 Gbit/s and 20 ms, three runs each:

| Places for urgent work | Durable after | Small message p99 |
|---|---|---|
| Three times as many as for periodic work | 2.83 to 3.65 s | 128 to 268 ms |
| 1.6 times, not counting less urgent work | 2.75 to 3.18 s | 102 to 107 ms |
| **As many, not counting less urgent work** | 2.58 to 3.38 s | 70 to 83 ms |

The wrong guess was that urgent work should have a wider window. It only needs not to wait for the others to drain. At 10 Gbit/s the three were
alike, 1.7 to 3.0 s. Even the best keeps the link's 50 ms queue full, since two messages of 4 MiB for each server are more than the link holds.

Nodes that write packs pass through no server, so there is no window to put them in. Each keeps one request open at one server of its site, which
answers when the node should pause or go on. Asking every 50 ms would have cost 0.15 core-s/GB, by arithmetic, when a busy file system gives a node 20 MB/s.

## Gateways

Two things were left. A store's windows order only that server's fetches. And with no stated rate a copy raised the p99 of small messages from 21 to 70 to 83 ms.
Both are about the bytes that enter the link, and only the gateway's socket is at the link. Its kernel measures the round trip there, free of the 5 to 10 ms
that a busy event loop adds, which is what had ruled out backing off on delay.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a gateway learn the urgency? | Marks in the stream; a side channel; a connection for each urgency | Connections. Marks would make it parse the handshake that passes through it. An urgent copy borrows the connections that are kept open until its own are dialled. |
| When is less urgent work held back? | While more urgent work is active; while that has bytes waiting | Waiting. One slow restore would otherwise stop every periodic copy on an idle link. |
| When are copies paced? | Always; while a job spans | While a job spans. Pacing costs a tenth of the link and most of a second to find its rate, which a move should not pay for nothing. |
| Who says that a job spans? | The gateway sees its messages; the stores pass on the coordinator's word | The stores. A small job uses one gateway of several. |

Only the chosen sides were built. The rate's rule went through these steps, at 2 Gbit/s and 20 ms with two gateways a site, where the link needs 4.3 s. One run each:

| Rule | Copy | Small message p99 | What the trace showed |
|---|---|---|---|
| No pacing | 6.6 s | 72 ms | Loss at the full queue also slows the copy. |
| Drop on two late samples of the busiest connection | 8.1 s | 23 ms | One delayed acknowledgement adds 2 to 4 ms to a smoothed round trip. A gateway sat at 40 MB/s. |
| The least round trip of all connections, late for a whole round | 5.5 s | 29 to 31 ms | Two drops for each queue, since the other gateway drops later. |
| Four rounds between drops | 5.2 to 5.4 s | 24 to 37 ms | Climbing by 15% a round built a queue of 20 ms, which took 150 ms to drain. |
| **Climb by 8%, and pause for as long as the queue** | 5.3 to 6.4 s | 25 to 34 ms | These machines' idle p99 was 23 to 26 ms, so the last two rows do not differ. |

A model of the link in `tests/net/test_outflow.py` found what the lab could not. With 30 ms of delay that others cause, the first rule fell to 0.3% of the link: slowing down
never ended the delay. Raising the tolerance at every drop did not do either, since it decayed before the rate had recovered. It now rises only when the delay comes below the
last capacity while all that is sent gets through. Tolerating the time of a few packets made three gateways on a slow link outbid each other, to a queue of 40 ms.
Gateways do not share a link evenly: their shares stay as the first drop left them.

An unpaced copy at 2 Gbit/s took 5.3 to 8.2 s, and 7.4 to 9.5 s before these changes, against 5.2 to 6.2 s paced. Its streams overflow the queue together in slow start. So the guess that pacing only
costs a move time was wrong for such a link. Pacing every large copy is the next thing to try; at 10 Gbit/s the first climb would cost a second, and it was not measured.

Holding back brought two inversions, both found by reading. Periodic fetches that a gateway held kept all of a server's places, so urgent work now gets two thirds as many again. And a move
could need chunks that a held fetch had claimed, so it fetches those itself after a second.

## Calling a copy off

It used to go on in two ways. A server noticed that its caller had gone only at its next keep-alive, up to 2.5 s later. And the early offers had a queue
of their own, which nothing ended. A server now watches the socket, and the pull takes over from the offers. Messages under way are left to arrive:
breaking one off closes a connection that takes eight round trips to open.

## A slow server

One server at 10 IOPS held submissions up for 31 to 59 s, since it answered every probe at once and only its commits were slow. Every reply now says
how long a commit takes. A writer's first request is a claim, which needs no commit, so even a new client learns in time to go elsewhere. A server is slow
only beside a sibling: with a fixed limit, a site whose servers are all busy would have none.

With jobs running, one submission in eight still took 5.7 s; its cause was not traced. A server that had just become slow was known as such only after two commits, and a
write that was already there stayed there. Now a late write makes the server time a commit, and a caller that has another choice leaves when its next probe shows that.
Of the next 64 submissions two still took 3.3 and 5.6 s, both just after the fault. The coordinator's request to confirm the inputs could also go to the slow server, which
commits the leader's revision before anything else; that was read from the code, not traced. It now turns away too. The longest of the next 40 was 2.8 s, which is too few to rule the tail out.
