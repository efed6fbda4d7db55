# Small calls share one connection, and few streams are dialled

**Problem.** With 15 store servers and 880 nodes a site, TLS handshakes were 13 to 29% of the servers' time, and a byte cost four times what it did at a small site.
A connection carried one call, so each burst of calls dialled. Every node dialled every server, and every server kept four connections to every other.

All figures are from real processes. "Quiet" is a machine of 32 cores that ran nothing else, with three alternating runs. "Loaded" is one with a load of 50 to 120, where CPU costs up to three times as much.

## What a call and a dial cost

`python -m benchmarks.store_calls`, quiet, in microseconds of CPU. Twenty new callers each make 40 bursts of 8 calls, so a call's figure includes its share of the dials.

| | Before | After |
|---|---|---|
| An empty call: server; caller | 205 to 238; 183 to 192 | 34 to 48; 37 to 51 |
| A claim of 16 chunks, at the server | 266 to 350 | 92 to 108 |
| The two gateways, for a call between sites | 544 to 603 | 78 to 86 |
| A dial within a site, at the server | 4,200 to 5,900 | 4,700 to 6,400 |
| A dial between sites, in all | 39,000 to 45,000 | 40,000 to 48,000 |
| Dials a second that one server takes | 204 to 212 | 558 to 647 |
| A call beside those dials, in ms | 18 to 19 | 0.8 to 1.0 |

The first three rows are the shared connection's gain. The last two come from taking a handshake's steps in threads, at stores and gateways, which makes each dial up to a tenth dearer.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| What carries the calls? | `Channel`; a protocol of its own | Its own, on the framing that it shares with `Channel`. A channel cannot cancel, seals each message alone, and pings while idle, which 880 nodes would do at every server. |
| How is a large reply kept from holding up the rest? | Interleaved pieces; "ask again on a stream"; a ticket | A ticket. Pieces still queue in three hosts' socket buffers, and pass the gateways unpaced. Asking again reads the disk twice. A ticket costs a round trip, so after one large reply reads go straight to streams for 5 s. |
| What happens at the connection's limits? | Wait; take a stream | A stream. A wait could deadlock, since a call may be waiting for one that comes later. |
| How does a caller learn of a hung disk? | Probes; the server's "still working" frames | Those frames, while a small call is under way. A write on a stream still probes. |

The deterministic simulation runs both real ends. So a frozen server now times its callers out there, which the stand-in for streams never did.

## Fewer dials

The first profile of a move after that change was a surprise: dials were 70% of the gateways' CPU and 45% of the stores' (`benchmarks.move`, 1.6 GB, loaded). There were about 130.

- Gateways knew five kinds of copy, each with streams of its own, so a move dialled beside the streams that were kept open for it. They now know two, since the receiving site orders its copies itself.
  What is lost: on one link, the fetches of a planned move that are already under way no longer yield to a restart's.
- A burst of callers had one dial each, even once all had been served. Now four are dialled at a time, and only while somebody waits. The last eight streams are kept for ten minutes.
- A server watches its own site, and three servers of each other site. With 15 servers at each of three sites, it makes 22 dials to other sites when it starts, where it made 120. A site's first server watches all, and makes 46.
- A slow write asked every server whether its disk hung. It now asks one that is well. In `wide_site move` the old nodes' probes fell from 1,877 to 808.

With those, and with copies that open few streams, the two gateways of that move went from 3.2 to 1.5 core-s/GB, and the stores from 4.2 to 3.1 (loaded, one run each). The changes were not timed apart.

## Cheaper dials: nothing was changed

One handshake, in memory, with OpenSSL 3.0 (loaded):

| | Each end, ms | Verdict |
|---|---|---|
| As it is | 6.4 | This host's OpenSSL configuration prefers P-384, which that version computes slowly. |
| With TLS session tickets | 5.2 to 5.7 | The key exchange stays, and Python cannot turn it off. Too little for keeping tickets. |
| With P-256 set in the code | 2.3 | It would overrule a centre's own policy, and turn off the post-quantum exchange of newer versions. OpenSSL's own default is X25519, which should be as cheap. |

An earlier build of this design, whose code was not kept, replaced repeated handshakes with one-time passes of its own making. That needs a review by a cryptographer, so it was not built again.

## Gateways

The guess was that waking for each segment was most of a gateway's cost, and that a blocking thread for each stream would cut it to a third. It was the dials. In core-s/GB of one gateway
(`benchmarks/gateway.py --copy --mb-s 400`, loaded, two runs side by side):

| | 4 streams | 16 streams |
|---|---|---|
| A wake-up for each segment | 0.30, 0.32 | 0.32, 0.37 |
| **Bytes gather to 512 KB, with a timer for the last ones** | 0.26, 0.27 | 0.30, 0.30 |
| That, with `recv` and `send` in place of `splice` | 0.50, 0.53 | 0.57, 0.58 |

In the lab the gain is within the noise, since its segments have 64 KB. Gathering can delay a large reply's end by 25 ms at each gateway. Threads were not built: each needs a pipe, of which an account has few.

**Gathering first made copies crawl at 1 MB/s.** Several labs had used up the account's allowance for pipes, so a pump's pipe had 8 KB. The pump passed on that much, and then waited for the rest to
reach the mark. No test saw it, since every byte arrived. Bytes are now left to gather only once the socket is nearly empty, and a pump without a large pipe copies.

A stream's gateway is that of its store's own host, or else the next in turn. No gateway is chosen by its load: streams take fetches as they are free, and one that crawls is ended.

With one gateway frozen (`benchmarks.frozen_gateway 2`, loaded), twelve submissions took 1.8 s on average and at most 4.4, where they had taken 1.5 and 4.6. A third run had one of 6.6 s, which may have waited for the thaw.

## Sending requests ahead

A `Lane` let calls share a stream, with each request sent before the last is answered. A trial put every second fetch of a copy on a lane (`benchmarks.copies`, 1.9 GB, two hosts, 400 MB/s, loaded).
It took 1.19 and 1.27 times the link's time against 1.20 and 1.19 at 20 ms, and 1.37 and 1.49 against 1.37 and 1.39 at 52 ms. Several streams already cover each other's round trips, so lanes save only dials. A second trial, in the copies' own code, gained nothing either, so [lanes were removed](alternatives/requests-sent-ahead.patch).

## What stands in the way of 2 core-s/GB

With two hosts at 400 MB/s, the gateways take 0.9 core-s/GB together and the stores 3.3 (loaded). With eight hosts on cards of 10 MB/s, the stores take 26 and the gateways 5.
That move of 1 GB made about 12,000 requests, of which 900 carried data, and over 400 dials. At so low a rate each request wakes an idle process, and nothing is batched. Most were claims between the receiving
site's servers, and nodes that follow the copy. So the next gain is in fewer requests, and not in the transport.
