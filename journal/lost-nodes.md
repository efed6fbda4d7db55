# A pilot outlives a node

**The problem.** On a private Slurm, three jobs ran on a node each of one pilot. One node went down, and all three were stopped and queued again. Slurm ends an allocation with any of its nodes unless it has
`--no-kill`, and the agent ended a pilot for one dead, deaf or silent proxy. With the option alone the agent ended the pilot itself, and the sound jobs lost even their last checkpoint at SIGTERM.

## What was built

| Part | Rule |
|---|---|
| Slurm | `sbatch` and `srun` get `--no-kill`, and `srun` also `--kill-on-bad-exit=0 --wait=0` against a centre's defaults. |
| Agent | A node that has failed is lost alone once half of the pilot's nodes have sent a heartbeat a whole period later. It keeps its index, has no slots, and is refused from then on. |
| Coordinator | It stops the incarnations on that node as disturbed, so they use no retry. |
| Scheduler | The pilot is smaller by the node's slots. A silence stops only the gangs on the silent nodes. |

## Choices

- **A lost node is one with no slots.** A flag would have changed the coordinator's rows and the agent's saved state. Both already hold each node's slots, so no stored format changes.
- **It is not a sick node.** That was the first plan, since the scheduler already passes those over. But they go by host name, and a host that has rebooted may be in another pilot by then.
- **A death is not judged at once.** A queue kills a pilot's proxies one by one, so the first death of many looks like a single one. Waiting for the others' heartbeats costs 2 to 4 s with the default lease.
  A kill of the whole pilot is as quick as before, since it ends as soon as most of the proxies have hung up.
- **The dead node's ranks are reported gone only with the loss.** Otherwise the coordinator would judge the incarnation before it knew that anything had disturbed it, and a script that saw its step fail would have used a retry.
- **A lost node still counts against `node_limit`,** since a node whose proxy has died is still held. So a site at its limit cannot ask for a replacement, and the main job's pilots hold one gang each. Such a pilot is released once it is
  idle, which is what happened before. If a waiting job needs every node that the site allows, that comes before placement, or narrower jobs would keep the pilot busy until its wall limit.
- **A node that never joins is a lost node too.** It has no address, so it gets one that nothing can listen on. The pilot waits for it as long as it did before it was given up, unless Slurm has named every absent node as failed.
  A shorter grace would cost a gang that needs every node a whole wait in the queue, whenever one proxy was merely slow.

## Shown

On the private Slurm 22.05, with `KillOnBadExit=1` and `WaitTime=1`: when Slurm gives a node up, and when a proxy is killed, only that node's job starts twice, and all results are right (`tests/site/test_slurm_lost_node.py`).
The deterministic simulation has gangs of one and two nodes, whose node dies, loses power or freezes.

## Not built

- No pilot asks for a spare node, so one that holds a single gang is of no use to it without a node. A spare would idle in every other pilot, and the main job's sites are already at their limits.
- A pilot is given up if a proxy that has joined dies before the last one joins, or if an agent that has lost its disk meets it with a node lost.
- While one node is silent, the pilot's other nodes take no new job. That lasts for up to `patience_s`.
- PBS ends a job with any of its nodes unless it is told to tolerate that. There was no real PBS to try it on.
