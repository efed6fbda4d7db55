# Serving the urgent transfer first, with no known bandwidth

**Problem.** A move's copy shared the link evenly with periodic ones, and took about twice its time alone. The only control was pacing at a stated
rate, and a new deployment states none.

| Option | Why not |
|---|---|
| Pause a periodic stream between two frames | Whole messages are already in the sockets of the sender and two gateways by then. |
| Queues by urgency in the gateways | They splice sealed bytes, and the queue that matters is at the link, behind them. |
| Learn the rate, and pace by turns | A paced copy only ever measures its own pace, so one low estimate stays. |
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

## Calling a copy off

It used to go on in two ways. A server noticed that its caller had gone only at its next keep-alive, up to 2.5 s later. And the early offers had a queue
of their own, which nothing ended. A server now watches the socket, and the pull takes over from the offers. Messages under way are left to arrive:
breaking one off closes a connection that takes eight round trips to open.

## A slow server

One server at 10 IOPS held submissions up for 31 to 59 s, since it answered every probe at once and only its commits were slow. Every reply now says
how long a commit takes. A writer's first request is a claim, which needs no commit, so even a new client learns in time to go elsewhere. A server is slow
only beside a sibling: with a fixed limit, a site whose servers are all busy would have none.
