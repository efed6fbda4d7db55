# How sick nodes are found

A node that answers but cannot do its work is named in `towline sites` and `towline pilots` (`sick_nodes` in JSON and Python). It gets no new job, and the other nodes of
its pilot work on. Towline asks for a node in its place. None of this needs an operator. In `status --json`, each incarnation lists its `nodes`; beyond 2,000 names in all, the oldest lists are emptied.

| Sickness | How it is found | Its running jobs |
|---|---|---|
| `node_path` or `/dev/shm` is read-only, fails, or has under 1 MiB free | The proxy writes a small file every 30 s, and after any fault. | Run on. One that fails there restarts, and uses no retry. |
| It cannot start a process | The proxy tries at its start, and after any fault. | The same |
| Its disk hangs | That write has not returned in 60 s. | Restart elsewhere after 20 s more. |
| It reaches no store server, while the coordinator does | The proxy tries at its start, and after any fault. | Restart elsewhere after `patience_s`. |
| Jobs fail on it | Two or more jobs in a row, whose programs get further on other nodes. | The last of them runs again and uses no retry. The earlier ones need `--retries`. |
| It is slow | [By the job's pace](#slow-nodes) | Move once other nodes are free, and lose no work. |
| Its proxy falls silent alone, ignores a launch, or under Slurm cannot start | By the agent | Lose their pilot. |

The times are for the default `lease_s` and `patience_s`. If most of a site's nodes hang or lose their store together, their jobs wait instead.

A node that has failed its own check gets work again as soon as it passes. Any other, and one whose pilot has ended, is tried again after 12 minutes, and after twice as long each further time, up to a day.
New pilots exclude it until then under Slurm, and through `TOWLINE_EXCLUDE` with [your own commands](../../docs/sites.md#any-other-queue). PBS may grant it again, and it then stays idle.
At most a quarter of a site's nodes, or else one, are set aside on the evidence of jobs. The node of a deployment on one machine is set aside for `patience_s` at most, and its jobs then fail with the cause.

## The job's fault or the node's

- A job that runs again prefers other nodes. After a second failure, or before its last retry, it waits for them for `patience_s`, and then twice as long each time.
- A program that fails everywhere counts against no node. A node is cleared at once if a job that failed on it also fails elsewhere.
- Towline's own faults, such as a restore that fails, end a job once they have come on three nodes with no checkpoint between. With no other node to try, three on any node do.
  Eight always do, as for a job that fills each node's disk by itself.
- A rank that a signal keeps suspended, or a process that waits in the kernel through two tries at a checkpoint, is such a fault: the job restarts. A suspended rank is found within about a minute.

## Slow nodes

Every 20 s, each node measures how many exchanges its ranks make, and how long they compute. A node is slow if, steadily for four measurements, it computes at least 1.5 times as long for each
exchange as in a reference, the job has lost pace, and its other nodes compute as long as before. The reference is the job's own past, or another member or run of the same command at the same site.

So a program that was always uneven, or that slows down on all nodes, is not moved. One whose ranks on a single node steadily get more work is moved once. If that gains nothing, the node is cleared and the job stays where it is from then on.

A node is not found if it was slow from the start and the job has no sibling. A job on one node needs two siblings that agree, or one that agrees with its past.

## A site that keeps going out of reach

A site's recent outages are added up, and the sum wears off at a third of a second for each second in reach. It counts towards [a job's wait at a silent site](scheduling.md#where).
Once two or more outages have brought it to `patience_s`, and until it has worn off, jobs keep off the site if another has room. Running ones are moved while it is in reach.

## When no order can come

If a pilot is about to end while the coordinator or its agent is away, the nodes take a cut by themselves, to their own site's store. That holds for a notice, a wall limit, the end of a budget and `orphan_s`.
The cut counts once the coordinator hears of it and it has a second copy, unless the job has been placed again by then. With the agent away, a store server passes the word on, if it has not restarted since.

A node can tell that no order will come only after about a third of `lease_s`. A pilot that ends sooner after the outage began is not saved.

[Under faults](../../docs/performance/faults.md#sick-nodes) gives what each of these costs.
