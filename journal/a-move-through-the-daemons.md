# A move, through the daemons

A job runs at site A, on a pilot that is near its wall limit. It ends up at site B. This page follows that move in the code, so that a
reader knows which file to open. Paths start at `src/towline/`. The messages in backticks are in `protocol/orders.py`, and each passes
through its site's agent.

```
 coordinator        lead and nodes at A     stores at A      stores at B      nodes at B
     │── TakeCut ──────────►│ park               │                │                │
     │── EarlyLaunch ───────┼────────────────────┼────────────────┼───────────────►│ start
     │                      │── chunks, root ───►│── copy ───────►│── chunks ─────►│ fill
     │◄── CutStored ────────│                    │                │                │
     │── confirm ───────────┼───────────────────►│───────────────►│ hash, sync     │
     │ commit: it counts    │                    │                │                │
     │── Stop ─────────────►│ kill               │                │                │
     │◄── Gone ─────────────│                    │                │                │
     │ commit: next epoch   │                    │                │                │
     │── Launch, lease ─────┼────────────────────┼────────────────┼───────────────►│ run
```

| Step | Who | What happens | Where |
|---|---|---|---|
| 1 | Scheduler | It has asked for a successor in time, and B's agent has offered that pilot. It lays the cuts at A out backwards from the deadline, which says when this job must leave. | `scheduler/provisioning.py`, `scheduler/transfers/departures.py` |
| 2 | Scheduler | It aims the copy at the site of the next slots, and gives the transfer a place in the stores' order. | `scheduler/aiming.py`, `scheduler/transfers/order.py` |
| 3 | Coordinator | It sends `TakeCut` to the lead, which is the incarnation's first node, and `EarlyLaunch` to the nodes at B. | `coordinator/state/checkpoints.py`, `coordinator/state/early_launches.py` |
| 4 | Lead | It takes all nodes through the cut: ranks are parked, messages in flight come to rest, and the files settle and are frozen. For a move the ranks stay parked. | `pilot/lead/cutter.py`, `pilot/node/cut.py`, `pilot/contracts.py` |
| 5 | Nodes at A | Each stores its ranks' changed pages and its files as chunks: as packs if it sees the store's disk, and else through a few servers. The lead writes the root last, and reports `CutStored`. | `pilot/image/`, `pilot/files/cuts/`, `store/writer.py` |
| 6 | Stores | B's servers fetch the chunks through the gateways while they are still being written. All servers of a site serve transfers in one order. | `store/server/copies/`, `store/server/line.py` |
| 7 | Nodes at B | They start the ranks' processes, and fill them as the chunks reach B. They have no lease, so no rank can run. | `pilot/proxy/early_launches.py`, `pilot/node/prefetch.py` |
| 8 | Stores | Each site confirms that it has the whole cut, hashed and synced. | `store/server/verifier.py` |
| 9 | Coordinator | It commits that the cut counts. The old ranks get `Stop`, which may also come earlier, and A's agent answers `Gone` once they are dead or their leases have run out. | `coordinator/state/machine/`, `site/leases.py` |
| 10 | Coordinator | It commits the next epoch, and only then sends `Launch`. B's nodes take their early launch over, get a lease, and the lead reports `Started`. | `coordinator/state/launches.py`, `pilot/proxy/proxy.py` |

## If something fails

| Fault | Then |
|---|---|
| A's pilot dies before its root is stored | The job resumes from its newest checkpoint. |
| It dies later | The stores hold the cut, so the copy goes on, and the cut can still count. |
| The link or a store at B fails | The cut is kept as a candidate, and may be copied again or to another site. |
| The placement changes | The early launch is dropped. It was in no record, so nothing is undone. |
| The coordinator or A's agent is away | The lead [cuts unasked](unasked-cuts.md) before the pilot ends, and leaves its report with a store. |
| The leader changes | Its successor has the committed records. Nobody has acted on anything else: see [commit, then act](commit-then-act.md). |

[A move as one stream](early-launches.md) says why the steps overlap, and [one line of transfers](one-line-of-transfers.md) how the stores order them.
