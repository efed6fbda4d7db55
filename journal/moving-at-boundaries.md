# Moving at boundaries

## The problem

A member of `heavy_legs` holds 3.84 TB while a leg runs, and 46 GB of restart files between two. A move inside a leg takes 25 to 50 minutes of a link. The scheduler
knew nothing of legs, and took 236 h where the limit is 124. The mean member waited 62 h for links.

## Who decides, and when

| Design | Why |
|---|---|
| Order the cut ahead, and let the lead wait for the boundary (`TakeCut.boundary_within_s`) | Not built in the scheduler. An order that is open for two hours books links and storage, blocks a user's checkpoint, and names a target before anyone knows where slots will be. |
| Let the lead decide from its pilot's deadline | Not built. It cannot know whether a successor is ready, or whether another member needs the slots. |
| **The lead holds the next step, and asks** | Chosen. It costs one round trip and a placement pass, and short steps are taken together until that is under 2% of their time. A lost answer costs a lease. |

The agent sends each kind of report again after a reconnection, so a second report withdraws the question. That one also tells a new leader the leg's length.

The forecast is the longest of the last 24 legs. A script with short steps around a long one is then judged by the long one, and a wrong guess costs only an image: a
leg must fit before the time at which an image would have to begin. Members with one command share their first measurement.

## What each change gained

Simulated hours on `heavy_legs`. Each row adds to those above it. They are tuning runs on seeds 1 to 3, or fewer, and one run differs from the next by about 2 h.

| Change | Makespan | Mean member | Seeds |
|---|---|---|---|
| None | 236.2 | 229.6 | 1 |
| Cut and move at boundaries, and take an image only where it pays | 145.8 | 139.3 | 3 |
| Keep off the pool, and one gang a pilot ([heavy-gangs.md](heavy-gangs.md)) | 142.2 | 138.1 | 2 |
| Successors are requested for the last boundary, and first pilots are no wider than 64 nodes | 142.7 | 135.3 | 2 |
| Siblings share legs; 3% is allowed over the estimate; leaders take the risky site at their own moves | 141.4 | 136.0 | 3 |
| A leader also leaves its safe slots at any boundary | 138.4 | 135.5 | 3 |
| A boundary's copy goes ahead of images. The link's queue fell from 1.0 to 0.4 h a member | 139.4 | 135.3 | 3 |
| 1.6 requests for each successor at a site that is not full. It costs 0.006 of goodput | 137.3 | 134.8 | 3 |

Wall times end with the last leg that could fit. No trace can show a gain from that, since their queues ignore the wall time.

Trading places, which levels an ensemble of images, almost never fires here: both members would have to be at a boundary at once.

## What is left

That missed 136 h narrowly, and a goodput of 0.92. Three more steps met both:

| Change, on seeds 1 to 3 | Makespan | Goodput |
|---|---|---|
| None | 137.5 | 0.901 |
| Nodes bypass the store hosts, and [copies choose better links](heavy-gangs.md#once-the-hosts-were-off-the-data-path) | 136.0 | 0.916 |
| Only the freshest spare pilot is kept. A periodic image is priced by its pause and write, not by a copy that it does not need, and the last members' losses count four times | 136.0 | 0.919 on six seeds |
| Such an image no longer makes the next move an image too, which was a fault of the row above | 135.0 | 0.922 on six seeds |

The mean member now loses 6.5 h waiting for slots, nearly all before the last site's first pilots start, 2.4 h to slower steps, and 3.4 h to cuts, copies and redone work, mostly after notices inside legs.

With real processes (`ensemble.py --legs 15 --sleep`, on a machine that others loaded), every move was at a boundary, and 0.3 GB crossed between sites, against 4.4 for images.
One run lost 11.6 s: about 4.5 to start, and 2 for each of three moves, of which the copy is 0.2 and the wait for a successor 1. Another showed 3.8 s, but only because the load had
slowed the timing of `mpiexec` by a tenth. The simulator was 2% and 7% above those makespans. The target of 5 s is missed.

Jobs with `--checkpoint files` are saved at every boundary, but do not yet leave at the last one that fits.
