# Servers that refuse, and cuts that do not wait

**The problem.** Four cases showed one sick store host costing a job its work: one that had vanished, one whose reads hung, one whose index hung, and one with no route to its gateways.
Each caller judged a server for itself, by news that it soon forgot, and a cut's calls waited half a lease. That is as long as a last cut's whole margin.

## The rules

1. **A server that is sure that it cannot keep chunks refuses them.** One place in `Requests` asks `Medium` and `WayOut` before a put, a pack, a fetch or a claim. While it is only in doubt it holds the request and says that it is hung, and the caller tries elsewhere too.
2. **A write is repeated elsewhere once its server is hung or quiet, and is never given up for that.** A swamped host is quiet too. If all of a site's servers are quiet, a node repeats nothing among them, since its own full card may be the cause.
   Only a cut that races a kill then goes to another site. Any other would cross the link whenever a lone server restarts.
3. **A parked cut with a gap is taken again at once,** at most twice, and the last try is patient. The gap is a reused chunk that no server confirms promptly, or a holder in trouble while the lead reads its nodes' manifests.
4. **The second try writes only what is missing.** While the ranks are still parked, each node claims the first try's chunks for the new cut's hold, and forgets only the pages of the others.

## Options for the second try

| Option | Verdict |
|---|---|
| Write everything again, and claim the chunks whose hashes are known | Not enough. The first try packs only changed pages, and one page more or less shifts every later chunk of its segment, so few hashes match. It is still done for whole cuts of running ranks. |
| Keep the page tables, without the lost chunks | Chosen. It is an ordinary cut that builds on the one before. |
| Capture again within one parking | Tried, and it hung, since a process tells the address of its report once. That can be mended, but a provider's hand-over of messages also happens once for each parking. So the ranks are released and parked again in one step at each node. They run for milliseconds, which costs the pages that they change in that time. |
| Have each node send its manifest to the lead | Not taken. The lead would not wait, but it would report a cut whose chunks are on the same dead host. It also reads pages of earlier cuts. |
| Check all holders before each report | Not taken. It fails a cut whose host only reboots, when there may be no time for another. The report names the holders, and the coordinator decides. |

## What it costs

A request that has waited for half a second probes its server, as before, and now also notices when that probe is not answered. A server dials a gateway only after a call to another site has failed, or none has been answered for half a lease.
A server that is wrongly thought quiet costs a repeated request, or a repeated capture and its share of the cut.
