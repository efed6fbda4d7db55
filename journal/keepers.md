# Keepers

Keepers would hold a cut in other pilots' memory at its site, so that only a cut that is to count reaches the storage. They are **not built**, and no figure in the docs includes them.

## What they would gain

[alternatives/keepers-simulated.patch](alternatives/keepers-simulated.patch) adds them to the simulator. A cut is striped over ten pilots, two of them parity, or over fewer where those have no room,
and else goes to the storage as today. Keepers may use a quarter of the site's cards, and all the memory that ranks leave: four times a node's state where the trace states no memory. Cuts are at least
ten minutes apart. The model is generous: it keeps no room for a frozen copy, and charges the neighbours only 0.5 core-s/GB. The scheduler was not tuned for it.

| Simulated hours, seeds 11 to 13 | Without | With | Mean member, with |
|---|---|---|---|
| `heavy` | 144.9 | 144.4 | 140.3, against 141.1 |
| `heavy_legs` | 132.4 | 132.9 | 130.6, against 130.5 |
| `cycles` | 85.9 | 85.5 | |
| `modest_io` | 34.9 (34.8, 35.5 and 34.4) | 33.9 (33.3, 35.5 and 32.9) | 32.4 |
| `login_node`, with 256 GB a node | 59.0 | 47.5 (49.8, 48.0 and 44.6) | 41.3 |

The first three differ by less than their noise. Their limit is the links and the queues, and a cut in memory crosses a link no sooner. The other traces were not run.

Where the storage is thin, keepers remove most of the redone work: 0.3 h a member on `login_node`, against 3.2. The links are then the limit, and a member waits 5 h for them. So even with keepers,
both traces would miss their targets of 33.3 and 45 h, by a little.

## What they would cost

`benchmarks/keeper_noise.py` has real ranks with a barrier beside a process that receives stripes, over loopback, which makes it a lower bound. One run of 12 ranks, on a crowded host:

| Seconds that the job loses, for each GB that its node keeps | |
|---|---|
| No spare core | 0.23 |
| The same, if the keeper also opens and hashes | 0.88 |
| With a spare core | 0 to 0.05 |

64 GB a node every ten minutes then slows every job by 2.5%, where 0.5% was to be allowed.

## Why they lost

The main job gains nothing. A site with thin storage would gain 3 to 20%, but a new kind of daemon would come with it: fencing by epoch, stripes that are handed on, and memory that must never
push a rank out. Such a site gets about as much from twice the storage bandwidth ([scheduler-tails.md](scheduler-tails.md#what-is-left-and-why): 33.6 and 48.2 h), which for `login_node` means a second store
server. Build them if users turn up who have neither that nor a file system that their nodes can see.
