# Which pilots to ask for

All figures are simulated, unless they say otherwise. Current ones are in `docs/performance/scheduling.md`.

## Over-requesting

Kestrel's waits are uniform from 1 to 9 hours. Asked for exactly the 140 pilots that it can hold, it is full after 9 hours. Asked for
400 large ones, of which the first 24 are kept, it is full after 2.4. Cancelling is free, so the scheduler asks for up to four for each
missing gang. A real centre may mind, or lower our priority, which no trace models; `max_queued_pilots` is there for that, and a limit of
150 costs 0.25 h.

Surplus requests were at first cancelled as pilots started, youngest first. That thinned the queue just when the last gangs needed it, and Kestrel was full after
3 to 3.5 h where 2.4 were possible. They are now kept until nothing is missing. The requests that are left are large, so the standing queue is half made of small
ones: a job otherwise waited for a "ready" request that could not fit the 8 nodes that were free (32.37 h against 32.29).

Wall times are cut to twice what all the work could want, since real queues start short requests sooner. Traces do not reward that, and on 189 random ones it changed no makespan.

## Pilot size

One scheduler, with `max_nodes_per_pilot` capped (`python -m benchmarks.scheduling pilot-size --seeds 2`), so the losing designs need no
code of their own.

| Size | Makespan | Goodput | Requests |
|---|---|---|---|
| One node | 76.4 h | 0.947 | 11,700 |
| One node, if the sites allowed 8 times as many pilots | 34.2 h | 0.930 | 46,600 |
| One member | 33.0 h | 0.968 | 4,500 |
| Large while far short, then one member (chosen) | 32.7 h | 0.965 | 6,200 |

Single nodes cannot even fill the sites, which limit the number of pilots. Where they could, a gang of eight is preempted eight times as
often. Large pilots fill a site sooner, but one crash then hits six members, and six must leave before the successor has room.

## What failed

- Queue waits cannot be averaged: the pilots that start are the lucky ones, and the rest are cancelled or held by our own node limit.
  They enter a Kaplan-Meier estimate as censored.
- A request that had once been held by our own limit was taken to be so for ever. On two real Slurm clusters a job then waited at a
  blocked one while the other stood empty. A site where nothing starts now counts as that slow, and a second is asked without giving up
  the first.
- The request that would fill the last nodes under a limit was the youngest, so it was cancelled as surplus and made again at every
  pass: 1,748 requests, and a job that waited 14 hours. Random traces found this, and none of the four main ones did.
- The policy without migration first lost its only copies with the pool's storage, and took 52 to 55 h. That compared storage, not
  scheduling, so it is now spared.

## Whose limit is `node_limit`?

Over-requesting leans on the site to hold requests back at the node limit. The traces' rules say that it does, so the simulator and the lab
both did, and every test passed. Nothing in the Slurm or PBS provider does. Checking the manual's "never exceeded" against the code found it.
Told of 8 nodes at a simulated site that would grant 100, with 24 nodes' worth of jobs:

| Queue waits | Before: most nodes, time over the limit | Now | Makespan now | Where the site enforces the limit |
|---|---|---|---|---|
| 10 to 20 s | 40, 10 h | 10, 1 s | 30.0 h | 30.0 h |
| 1 to 3 h | 30, 12 h | 10, 2 s | 39.8 h | 31.4 h |

The first pilot beyond the limit is released unused, and shows that the site must be asked for no more than fits. Always asking so would give
up the successors at sites that do enforce it, which is the 8 hours in the last row. A setting would be one more thing to get wrong.

Spare requests for a few jobs at a slow site are weighed in [scheduler-never-worse.md](scheduler-never-worse.md).

## What breaks first at ten times the size

Not the share of a core, which stays near 1%: passes are spaced in proportion to the number of jobs. It is the longest pass. At 3,000
running members one takes up to 0.8 s. With garbage collection off, placement took up to 0.26 s and provisioning, which gives every job a home anew each time, 0.06 s. The coordinator answers nothing
meanwhile, so a 100 ms p99 for status goes first; at a hundred times the size a pass would near the 20 s lease. The remedy is to plan by
groups of alike jobs. (At the real size the longest pass was another: 300 claims at once took the leader 260 to 530 ms. A pass now stops after ten.) Before either, the links: they would have to grow tenfold too, as they do in the benchmark.

## The lab and the simulator

With real processes the prediction held within 2% twice, and missed by 12% at a load average of 86 on 32 cores. Three labs at once on
one 8-core machine, with Python ranks (`lab up --members`), drove its load average to 61: cuts took 4 to 10 s, and no member had ended
after 225 s, where 189 s was predicted. One lab alone there took 187 s.

The three runs on 32 overloaded cores, each side by side with the `baseline` commit, before the changes in
[scheduler-never-worse.md](scheduler-never-worse.md):

| Seed | Predicted | Measured | Difference | The `baseline` commit | Load average |
|---|---|---|---|---|---|
| 1 | 189.0 s | 211.8 s | +12% (**missed**; the target is 10%) | 205.4 s | 86 |
| 2 | 186.1 s | 188.7 s | +1% | 197.3 s | 59 |
| 3 | 182.1 s | 185.6 s | +2% | 191.8 s | 57 |
