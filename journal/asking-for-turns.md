# A node asks for a turn before it chooses its blocks

**Problem.** `benchmarks.wide_site move` took 1.5 to 2.0 times the cards' limit, and 1.8 to 2.5 with one slow host a site, where an earlier build had taken about 1.5.
The guesses on record were the second request at each server, and longer fetches.

Figures are from real processes in the lab unless marked. "Quiet" is a virtual machine of 32 cores that ran nothing else, though its host took time from it. "Loaded" is one with a load of 40 to 70.

## What the cards showed

`--timeline` prints what each card carried in each second. Two runs showed three causes.

| Seen | Cause |
|---|---|
| One source host was sent 172 MB and another 110. The first was still receiving 6 s after the second had ended. | A node sent two requests to each of four random servers at once. That bound half of its 64 MB before any server had answered. |
| The slow host received from the start, but sent nothing for 11 s, and then was the last by 3 s. | It read four bodies together, and 16 more filled their buffers, so its first chunk was whole only then. No node knew before that it was slow. |
| The target's hosts received 14 MB/s more than the source's sent. | A server that had started a moment before its own gateway had dialled all its streams through a neighbour's, and kept them. |

**The second guess was wrong:** fetches had one chunk throughout. The first was half right. With one request a server, a quarter of the cut would still be bound blindly.

## Options

| Design | Result |
|---|---|
| Serve the node that has sent least first | Not built. All nodes would run out of blocks together, but with queues of 40 to 88 MB at the servers (arithmetic). |
| Take back a request that has not begun | Not built. That closes a stream, and wastes its buffer. |
| **A small call waits for the place, and the blocks are chosen when it returns** | Chosen (`store/asks.py`). A wait then holds no stream, thread or buffer, so a node whose turns are late asks twice as many servers. |

The answer also gives the server's rate. A node declines one that needs over a second for a chunk and is three times slower than the rest, at a site of four or more.
Small blocks, repeats and a lone server's requests are sent unasked, as before.

The table is simulated, with the real streams, lines and intakes (`tests/store/hardware.py`), and three or four seeds. Times are those of the write alone, over the cards' limit.
A node keeps a few more requests under way than fill its card. The columns give the number at first, and the factor on what has proved to be needed.

| | Before | 3; 1.5 | **6; 2** | No limit |
|---|---|---|---|---|
| A gang of 16 on 8 servers of 10 MB/s | 1.31 to 1.40 | 1.07 to 1.09 | 1.07 to 1.09 | 1.07 to 1.15 |
| With one server at a fifth | 1.38 to 1.61 | 1.09 to 1.16 | 1.04 to 1.07 | 1.06 to 1.08 |
| 30 on 15 servers | 1.33 to 1.54 | 1.08 to 1.10 | 1.08 to 1.10 | 1.08 to 1.10 |
| 16 jobs of one node on 8 | 1.54 to 1.63 | 1.33 to 1.48 | 1.40 to 1.54 | 1.46 to 1.60 |
| 8 nodes of 1.2 GB on 12 servers of 50 to 300 MB/s | 1.15 | 1.19 to 1.26 | 1.03 to 1.08 | 1.07 to 1.20 |
| 64 jobs on 15 servers of 200 MB/s | 1.12 to 1.15 | 1.15 to 1.26 | **1.15 to 1.20** | 1.13 to 1.16 |
| Cuts saved in a short notice: 6 slow servers, where 4.5 fit | 3.0 | 2.0 | 3.25 | 3.0 |
| 15 servers, where 13.5 fit | 10.0 | 8.75 | 10.75 | 11.0 |

Only the chosen column has requests that shrink so that all end together. That alone took the uneven servers from 1.11 to 1.22 to its figure.

**Streams through another host's gateway** are now known as such, from either end, and are closed after 5 s of use. So they also move back after a gateway's restart. While a gateway stays down, its host dials anew that often.

## Result

Quiet, in turn, three runs each. The change to the streams, and Reno for a server's replies to its own nodes, are in the second column too, and were not timed apart.

| Over the cards' limit | `18528a26` | `0d0f48bc` |
|---|---|---|
| `wide_site move` | 1.49, 1.56, 1.52 | 1.43, 1.50, 1.43 |
| With one slow host a site | 1.91, 2.50, 2.09 | **1.41, 1.43, 1.44** |
| 2.1 GB from 4 nodes over 4 hosts of 150 MB/s | 2.21, 2.21, 2.07 | 1.69, 1.72, **2.77** |

The machine's host took four times as much time from that last run as from the other two.

Other shapes at the end of this work, loaded, one run each:

| Hosts a site; their cards; nodes; round trip | Equal hosts | With a slow one |
|---|---|---|
| 2; 10 MB/s; 4 of 64 MB; 16 ms | 1.41 | |
| 5; 30 MB/s; 7 of 300 MB; 30 ms | 1.39 | 1.32, at a tenth |
| 12; 6 MB/s; 20 of 60 MB; 8 ms | 1.63 | 1.58, at two fifths |
| 16; 10 MB/s; 16 of 128 MB; 16 ms | 1.74 | |

The last two were not traced. In the last, the nodes' own cards are as full as the hosts', and must also carry the software.

**What stands between this and 1.4.** All three legs now run at 70 to 79 of 80 MB/s. The new pilot is up only 3 to 4 s after the order, and its leg then needs 14.5 s of full cards, with the software. With the launch that is 1.35 to 1.4.

## The copy beside full cards

With hosts of 20 MB/s and 40 ms between the sites, the copy ran at 80 to 88% of the cards while its sources had a backlog. It fell most while the way back was full of the nodes' writes and reads.
We take the cause to be BBR's window of two quiet round trips, which those queues exceed, but did not look inside TCP. One loaded run each, side by side:

| | As it was | Reno | Five fetches a host in place of three |
|---|---|---|---|
| Four hosts of 20 MB/s | 1.51 | 1.53 | **1.43** |
| Eight of 10 MB/s, twice; with a slow one | 1.54, 1.51; 1.48, 1.47 | | 1.59, 1.58; 1.54, 1.46 |

So a host gets five as far as they take it under 1.25 s. On slower cards each further fetch delays the last leg by more than it gains.

**A slow target got the last pieces.** The verdict on it lapsed after 10 s, and it was then tried with whatever was left. In the dealer's model, with one slow host a site, 5 of 18 copies so ended 5.9 to 6.8 s after their last write.
It is now tried again only with a backlog, for a minute, and the worst of the 18 is 3.6 s. The order of offers changed between those two runs too.

## A fast node's streams

In a move of 138 GB between separate machines, no node sent over 420 MB/s, where its plain TCP gave 490 to 640. The servers' logs showed 13 requests under way for each node, which spent 110 to 140 ms receiving each chunk.
That is 32 MB/s a stream, or what the receive buffer of 384 KB allows at a round trip of about 10 ms. The buffer was kept small so that a waiting request could not bypass the line, and a request with a turn does not wait.
A server now shrinks it only until it has once taken 30 MB/s. The lab has no delay inside a site, and two runs side by side showed neither gain nor loss there. Those requests also held 117 of the writer's 128 MB.

Half of that run's turns were declined, since each waiting block asked for one and a request took two. A node now asks by the size of its last request: 160 turns for 142 requests in the lab, where it was 232 for 160.

The next such run, on other machines, received a chunk in about 60 ms, and asked for 1.03 turns a request. Its write ended after 48.6 s, where the slowest node's plain TCP needed 53.7 when it was timed.
The copy then trailed the write by 13 s, which was not traced.

## What was measured and left

**The cost of a byte still grows with the hosts.** With equal cards and bytes for each host, a move cost 26 core-s/GB with two hosts a site and 42 with sixteen (loaded, one run each).

| For each GB | 2 hosts | 16 hosts | Why it grows |
|---|---|---|---|
| Dials | 140 | 540 | Each new node reads from every server, on up to three streams |
| Claims between servers | 960 | 3,800 | Every server was asked about each chunk that a new node awaited |
| Probes between servers, and from nodes | 1,400 | 3,000 | Each server watches its whole site, and a node probes one whose reply takes over 0.5 s |

A chunk that its old node has only just announced is no longer looked for at once. In the moves of 138 GB that took the claims from 64,000 to 17,000.
On slow cards, where chunks are awaited for long and looked for again, it took them only to 3,200 for each GB, and the costs to 25 and 39. No single part is large: with eight hosts, the stores' samples were 36% Python, 35% kernel, 12% hashes and ciphers, and 8% handshakes.
Most of it is paid by the second and not by the byte. Real cards are ten to thirty times faster, and at an eighth of the main job's size the hosts were 84% idle.

**One link of 400 MB/s at 52 ms.** A log of each fetch shows 1.35 s that do not depend on the size: 0.45 s to walk three levels of manifests, 0.55 s of TCP's slow start, and 0.2 to 0.3 s at the end. For 3.8 GB that alone is 1.14.
A cut that is offered while it is written does not pay the first. Nothing was changed.

**A job's end beside a copy on a link of 5 MB/s.** From its exit until its output of 1 MB counted took 1.0, 1.4, 1.9 and 2.5 s, against 0.33 to 0.35 on the idle link (loaded).
It passes the line at once, but is then one of five streams on a full link, which alone makes 1 s. A class of its own at the gateways would end that. But gateways hold lower classes back while a higher one has bytes unsent,
which a new stream has for all of its slow start. On a fast link each small output would so stop the moves for about six round trips, and it was not built.
