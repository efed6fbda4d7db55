# Leases, epochs and the coordinator

## A job's life

1. The client uploads the inputs to one store. The coordinator has them copied to a second site, records the jobs, and
   acknowledges.
2. The scheduler finds slots for all ranks. The coordinator stores the next epoch, and then sends `Launch` to each site.
3. The first node leads. It starts the ranks once every node is ready and holds a lease.
4. Now and then the coordinator orders a cut. The ranks park, their state is frozen, and they go on while each node writes its
   part to its own site's store.
5. Two sites' stores each fetch and check all of the cut. The coordinator then records it as a checkpoint.
6. Before a wall limit or on a notice, the ranks stay parked after the cut and are stopped. The job's next nodes restore its ranks while the
   cut is being copied. Once the cut counts, the job goes back to step 2, and the restored ranks are released. After a loss without warning,
   the job goes back to step 2 with its newest checkpoint.
7. When the program exits, its files and output are stored and copied like a cut. The job is then `completed`.

| `state` | The job |
|---|---|
| `queued` | Holds no slots. `reason` says what it waits for. |
| `starting` | Is placed, and its nodes are fetching its inputs or checkpoint. |
| `running` | Runs, or has exited and its output is being copied. A `reason` appears while its checkpoints cannot count. |
| `paused` | Waits for a lease, a peer or a store, or its ranks are being stopped. |
| `completed`, `failed`, `cancelled` | Has ended, for good. |

## Leases and epochs

The coordinator leases to agents, agents to proxies, and proxies to ranks through a shared page. A lease names its job and epoch,
counts from when it was asked for, and ends before its parent's. A rank with no lease stops before it delivers or writes, and goes
on if the same epoch is renewed.

To end an incarnation, the coordinator stops naming it in leases and sends `Stop`. The next epoch is stored only when each agent
that may have leased it has answered `Gone`, or that agent's lease has run out. A new leader assumes that every agent holds a full
lease. A queue's word that a pilot has ended proves nothing.

## Inside the coordinator

`coordinator/state/` is pure: events in, changed records and instructions out. `leader.py` drives it by one rule:

> No order, reply or deletion leaves before every earlier change is committed and the term is confirmed.

Events that arrive during a commit share the next one. If a commit fails, the replica throws its state away and campaigns again. So
a deposed leader can compute anything, and nobody sees it. Job statuses are the one shortcut: they are read as last committed, for
0.5 s after the term was last confirmed, and a new leader stays silent for that long.

Standbys follow each commit, so a new leader loads nothing. All but the last 1,000 ended jobs are kept in compressed pages (`archive.py`), and read like any other.

A job is in one of seven stored states (`job_states.py`), and only `machine/` changes its record. `apply` takes an event by a table over those
states, and `actions` says which orders and checks follow from the record. Why a job waits, stops or ends is a typed *cause*, which names the
node that it comes from. Programs read a status's `cause`; its `reason` is the same in words, which may change.

Orders are not acknowledged. Each is stored, and repeated until a report shows its effect; an agent that reconnects sends its whole
state. A failover therefore needs no recovery beyond loading the records.

Deletion cannot race a commit or a restore. The coordinator gives each store a list of what to keep: data that is still being written is
listed by its *hold*, the name of its upload or cut. Once a commit has recorded the data's root manifest, it is listed by that root.

[Promises](../../docs/promises.md) has the edge cases, and [the proxy](proxy.md), [storage](storage.md) and [sites](sites.md) the other parts.
[Operations](operations.md#upgrading) lists the stored formats.
