# Dealing a copy out to a site's hosts

**Problem.** On separate machines a member of 138 GB stood still for 472 s where plain TCP needs 58, with every host over 70% idle. Four causes lay in the copy:

1. Each target host took an equal share, by hash, so the slowest set the pace.
2. Both sites read the cut back only after the link had finished.
3. Every batch asked every server several times. A byte cost four times as much CPU at 15 hosts as at 2.
4. Each copy had its own queues and waited for chunks that another had claimed, and each batch waited for a dead server by itself.

Figures are from real processes in the lab unless marked. "Busy" means a 32-core machine at a load of 50 to 130.

## Options

| Design | Result |
|---|---|
| Keep the hash. Read back beside the link, ask for up to 32 MB, and size the window by the rate | The baseline here. It mends one link between two hosts, and nothing at a wide site. |
| Each source keeps an outbox, and targets ask it for work | An earlier build of this design, whose code was not kept. It moved 138 GB in 84 s, and took 1.57 to 1.73 times the limit in `wide_site move`. But small calls grew with the hosts, and CPU for each GB doubled from 2 to 16. After a store host died at full size, all copies on a link waited 2 to 5 minutes and ended together. |
| One dealer for each copy, spread over the servers | Not built. Members share chunks, so dealers would have to ask each other, which is where the earlier build is thought to have hung. No dealer would know the order of all copies, or a source's whole load. |
| A directory of chunks, split by hash | Not built. A batch of a few chunks has its homes on every server, so it saves no call. |
| **One dealer for each site** | Chosen. |

The site's first live server knows every chunk that is wanted, and hands out fetches of 4 to 32 MB. So the order is exact, a shared chunk is fetched once for whoever comes first, and a dead host is noticed once.
All of that is one class with no I/O (`copies/dealer.py`), which the tests drive on simulated cards. It keeps nothing that lasts. Walking and confirming a root stay spread over the servers, by the root's hash.

The price is one process that handles two calls for each fetch. Fetches are sized by time, so that is about 30 calls a second for each host at up to 500 MB/s (arithmetic).

**Calls.** A cut of 512 ranks with six small chunks each, between sites of six servers, takes 197 calls at both sites together, and two round trips to the source for each level of manifests that was not offered ahead.
Each server is asked once what it has of a root, and after that only about its own chunks. Offers are gathered for 15 ms for each server, so that the questions a second do not grow with the site.
At first they were gathered for 4 ms, and made 3,374 of a move's 12,500 requests at eight hosts. Waiting nodes follow the dealer's log, where each of them used to poll every server.

## What each change gained

Times over the limit. The baseline and this design ran alternately, three times each, on 32 cores that other machines competed for, so the ranges are wide.

| | `deaa6be6`, on other occasions | The baseline | Dealt |
|---|---|---|---|
| `wide_site move`, equal hosts | 3.4 | 3.8 and 4.0, on other occasions | 2.39, 1.52, 1.62 |
| With a slow host a site | 9.9 | 9.8 and 10.6, on other occasions | 1.66, 1.84, 1.70 |
| 3.8 GB over 400 MB/s at 20 ms | 1.6 to 1.9 | 1.76, 1.43, 1.42 | 1.82, 1.13, 1.15 |
| At 52 ms | 1.8 | 1.47, 1.26, 1.25 | 1.53, 1.30, 1.31 |
| Six cuts of 512 ranks and 3,072 chunks, four hosts of 25 MB/s | | 3.66, 2.20, 1.87 | 2.82, 2.79, 1.62 |
| Hosts' core-s/GB for those | | 104, 85, 78 | 67, 65, 58 |

The last column includes the same round's changes to calls and to nodes' writes, and the last two rows ran beside a move. Of the dealer's own parts, these were measured by themselves:

- **Three fetches a host in place of two:** 1.73 to 1.59 in `wide_site move`, one run each, busy. With two, a card idled for a fifth of the time.
- **Two fetches to a stream,** the second sent ahead, gained nothing: 1.77, 2.68 and 1.20 at 20 ms, and 1.39, 1.65 and 1.48 at 52. It is `alternatives/fetches-two-to-a-stream.patch`.
- **Reading back beside the link** leaves 38 MB of 1,001 to be read after the last write, where it was about 900.

## The rules for uneven hosts, and the wrong guesses

These are simulated, on cards that share their rate as TCP does. Each figure is the time over the cards' limit.

- **Two places for each host, and nothing else,** took 1.5 to 2.7 with targets of 1 to 10 MB/s, in a harsher model in which a fetch could not use what another left. A source whose two fetches both went to slow targets looked slow itself, and stayed so.
  Three rules brought it to 1.03 to 1.16. No target gets more than half of a source's places. A host whose fetches all crawl gets one more, to see which end is slow. A fetch that another overtakes three times over no longer counts at their common end.
- **Judging a target by its rate alone** was dropped on paper. One slow source would have made one target after another look slow.
- **More places for a source that lags** gained nothing. With 12 hosts of 51 to 307 MB/s a side, eight draws took 1.04 to 1.40 without and 1.10 to 1.26 with it, 1.17 on average either way. It also used nearly every pair of hosts, and each pair costs dials. It is `alternatives/more-places-for-lagging-sources.patch`.
- **A window for the whole link** was dropped on paper. With chunks of 4 MB on slow cards, it would be smaller than one fetch for each host.

With real processes:

- **The first run took 4.3 times the limit.** `stragglers.py` took every first fetch between two hosts for one behind a slow gateway, since a chunk needs over a second on a shared card of 10 MB/s, and broke it off three times.
  It now asks the kernel whether bytes are coming, and knows that a host with its own gateway would take the same way again. That alone gave 1.40.
- **Then some runs gave each stream 1.2 MB/s.** The dealer was suspected, and then TCP. It was the gateways' pipes, which shrink to 8 KB once an account has many.
- **When the pull took over from the offers, every host's fetches doubled,** and those under way were repeated. The copy's urgency had risen, and less urgent fetches did not count. Now only those that a gateway would hold back do not.
- **An upload still asked only the server that a chunk's hash names.** Inputs that a copy had put on another were sent and stored again. It now looks at the whole site first, as a node's write does.

## Faults

Twelve cuts of 128 ranks, four hosts of 10 MB/s a site, busy (`benchmarks.copies --hosts 4 --cuts 12 --ranks 128 --rank-mb 0.5 --fault ...`). The fault strikes the dealing host after 5 s. The three that are left need until 25 s.

| The host is | The cuts count after, s |
|---|---|
| Killed | 4, 10, 11, 15, 17, 19, 21, 24, 26, 28, 30, 32 |
| Frozen | 5, 11, 14, 16, 17, 20, 23, 24, 29, 31, 33, 36 |
| Slowed to a tenth | 4, 9, 10, 12, 14, 17, 18, 20, 24, 25, 28, 34 |

So they end one after another, and a fault costs one pause. A copy that has had nothing for a lease logs one line with what it waits for, and so does each other stage of a confirmation.

One wait has no timer of its own. A source leaves its read-back to the copy until the coordinator says that the copy has ended ([reading-a-cut-once.md](reading-a-cut-once.md)).
A chunk that lies at the source twice is hashed at once, since the copy may read the other one.

## What stands in the way

- **In `wide_site move` the copy keeps up with the write,** at about 70 of 80 MB/s, and the write alone takes 1.2 times the limit. The rest is 2.7 s until the first chunk has been written and copied, and 3.5 s after the last write.
  That tail is one or two sources with a backlog. Nodes write to whichever server takes data fastest, and not to the one with least to send, and only a chunk's holder can send it. Holding writes back at a server with a backlog was not tried.
- **At 52 ms this is no faster than the baseline.** A first copy starts with three streams, and needs about 1.3 s to reach its rate.
- **Small chunks cost their target 40 core-s/GB,** or about 1.5 ms each. They were read back four to a turn of a thread, and are now up to 128, which was not measured alone. Each is still a read of its own, where one would do for a pack's neighbours.
