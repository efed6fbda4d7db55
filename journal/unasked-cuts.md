# Nodes that save themselves

With the coordinator or the agent away across a notice or a wall limit, nodes with a working store died unsaved, and 34 to 62 s of work were redone. Now none is.

## When

| Option | Why not, or why |
|---|---|
| On every notice | It would undo the scheduler's choice of which cuts to start in a storm. |
| As soon as the agent has lost the leader | A failover takes 3 s, and would start every cut of a storm at once. |
| Whenever a lease runs out | It is free for the ranks, and covers unwarned kills. But every outage of 20 s would write the whole ensemble, in the way of the jobs that do have a notice. |
| **The end is near, and the lease has missed several renewals** | Chosen. The lease covers a dead agent, a dead coordinator and a cut link alike, with no new message. |

## Which number

The coordinator numbers cuts, and may have ordered the next one in vain. The lead takes that next number anyway, and leaves the ranks parked. The cut is then as good as any that was ordered meanwhile, also for a user's `checkpoint` or signal.
The coordinator records the order as if it had given it, so no rule about counting changed. Letting the ranks run on would have used the rest of the lease, but a cut could then have answered a request that came after it.

## How the word arrives

An agent keeps reports, so with only the coordinator away nothing more was needed. With the agent away the report died with the proxy. It is now also left with two store servers, which add it to their answer to the leader's probe.
At first they kept it in memory only, and a reboot [lost it](bugs/self-saved-cut-is-forgotten-at-a-restart.md). A finished job's report goes the same way.
