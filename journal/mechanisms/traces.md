# The simulator's model

## Format

Units are in the field names, and instants count from the start of the trace. An unknown field is an error.
`examples/ocean/demo.json` is a short example.

| Field | Meaning |
|---|---|
| `version` | 1, which is also the default. Any other is refused. |
| `name`, `about` | A name, and an optional description. |
| `seed` | Seeds the random draws. The k-th request at a site gets the same draws under every policy. |
| `horizon_s` | The run ends here. Members that have not ended are `unfinished`. |
| `tell_bandwidths` | `true` states the bandwidths in the deployment, as `--tell-bandwidths` does. By default none is stated, in the simulator or in the lab, and they are learned. |
| `sites`, `links`, `members`, `faults`, `initial_pilots` | Lists, described below. |
| `summary` | Optional numbers, for the reader only. |

### `sites`

| Field | Meaning |
|---|---|
| `name`, `kind` | `batch` or `on_demand`. On-demand slots count as paid. |
| `slots_per_node`, `node_limit` | A slot runs one rank. The site itself keeps running pilots to `node_limit` nodes, which [a real queue may not](scheduling.md#the-node-limit). |
| `max_nodes_per_pilot`, `max_pilots_queued_or_running` | Requests beyond these are refused. |
| `queue_wait` | `{"kind": "uniform", "min_s", "max_s"}` or `{"kind": "lognormal", "median_s", "sigma"}`. Above 8 nodes the draw is multiplied by `1 + 0.25 log2(nodes / 8)`. A pilot also waits for room under `node_limit`. |
| `wall_limit_s`, `kill_after_term_s` | SIGTERM comes at the limit, and SIGKILL so long after. `null`: no limit. |
| `preemption.per_pilot_hour` | The rate for each pilot, whatever its size. |
| `preemption.notice_s`, `.no_notice_probability` | The warning before the kill, and the chance of having none. |
| `preemption.bursts` | At `at_s`, a `fraction_of_pilots` or a number of `pilots` are preempted within `spread_s`. |
| `crashes_per_node_hour` | A crash ends the whole pilot, unwarned. |
| `uplink_bytes_s`, `node_bytes_s` | Caps each way, on all traffic with other sites and on one node's. |
| `storage_bytes_s` | Shared by all who read or write the site's storage. |
| `storage_quota_bytes` | Optional. Writes beyond it fail. |
| `max_pilots_queued` | Optional. A request beyond so many waiting ones is refused. |
| `granted_node_limit` | Optional. What the site really grants at once. The scheduler is told only `node_limit`. |
| `queue_wait_changes_every_s` | Optional. Requests then share the queue's wait, give or take 10%. It is drawn at this interval, and interpolated. |
| `memory_per_node_bytes` | Optional, for the simulator. Where a node cannot hold its ranks' state twice, they stay parked while a cut is written. |
| `store_hosts`, `gateway_hosts` | Optional, for the simulator. So many hosts limit the stores and the uplink. |
| `network` | Optional, for the lab: [as in a deployment](networks.md#choosing). The providers `shm` and `tcp;ofi_rxm` work there. |
| `nodes_bypass_store_hosts` | By default the nodes [see the storage](storage.md), so only copies and deliveries pass the store hosts. With `false`, as for S3, all bytes do. |
| `exchange_us`, `network_spans_pilots` | Optional. What the site's network adds to each exchange of a step, by default 70. With `false`, a gang on several pilots pays at least that. |
| `price_per_slot_hour`, `price_per_gb_out` | Optional, in any one currency. |

### `links`

One for each pair of sites: `between` (two names), `rtt_ms`, `jitter_ms`, and `bytes_s` each way.

### `members`

| Field | Meaning |
|---|---|
| `id`, `user`, `submit_s`, `ranks` | |
| `run_s`, `requested_s` | The true run time at one site, and the user's estimate. |
| `state_bytes_per_rank`, `dirty_fraction` | The size of a checkpoint, and the share that changes between two. |
| `step_ms`, `exchanges_per_step` | Across sites a step takes at least `step_ms + exchanges_per_step * rtt_ms / 2`. |
| `sent_bytes_per_rank_step` | 30% of it crosses sites when the member spans. |
| `output_bytes` | Optional. All of its output. Without `deliver_to`, it is written when the member exits, and then copied. |
| `deliver_to` | Optional, a site. The output is then written evenly over the run, and is part of each cut. It takes room until a store host there has read it from a checkpoint and written it once more. The member ends when all is delivered. |
| `leg_s`, `restart_bytes_per_rank` | Optional. Its script runs the model in steps of this length, give or take 10%. Between two of them, a cut holds only so many bytes, and new output. The scheduler is not told the length. |
| `fails_after_run_s`, `cancel_s`, `unplaceable` | Optional: it fails after so much progress, is cancelled then, or is wider than all sites together. |

### `faults`

Each has a `kind`, `at_s` and, except for `clock_step`, a `duration_s`.

| `kind` | Other fields | In the simulator |
|---|---|---|
| `coordinator_crash` | | All replicas are down. Ranks stop when their leases end. The scheduler is rebuilt from its stored record. |
| `gateway_crash`, `slow_gateway` | `site`; `factor` | One of four gateways' share of the uplink is lost, or multiplied by `factor`. |
| `site_cut_off` | `site` | Nothing reaches or leaves the site, and its ranks stop when their leases end. |
| `link_cut` | `from`, `to`, `one_way` | The link carries nothing either way, and no path through a third site is used. |
| `freeze_pilots` | `site`, `pilots` | So many pilots stand still, and are lost after `patience_s`. |
| `queue_down` | `site` | Requests are refused. |
| `storage_full`, `storage_lost` | `site` | Writes fail; the storage also comes back empty. |
| `clock_step` | `site`, `offset_s` | No effect: no decision reads a wall clock. |

### `initial_pilots`

Pilots that need no request: `site`, `nodes`, `start_s`, `end_s` (their wall limit), and optionally `outlives_kill_s`, for
which their processes linger in the lab. The simulator ignores that.

## What the simulator reports

| Field | Meaning |
|---|---|
| `makespan_s` | When the last member ends. It counts only if every member ended as the trace says it should. |
| `mean_completion_s` | From submission to the end, over completed members. |
| `goodput` | `run_s * ranks` of completed members, over all slot-seconds granted, idle ones included. |
| `completed`, `failed`, `cancelled`, `unfinished` | Counts of members. |
| `pool_slot_hours`, `wan_bytes`, `pilot_requests` | Paid slots, bytes between sites, and requests, cancelled ones included. |
| `pool_out_bytes`, `cost` | Bytes sent from pools, and the price of all slot-hours and bytes out. |
| `lost_s`, `last_lost_s` | The time lost by cause, for the mean member and for the last thirtieth of them. The causes add up to the time from submission to the end, less `run_s`. `link queue` includes waiting for a second site that can store. |
| `limit_s` | A lower bound on the expected makespan of any scheduler that cannot foresee losses. It is known where all members are alike, submitted at the start and wholly dirty, and every site can hold one. |
| `attainable_s` | An estimate, not a bound: the limit with Towline's own costs, the queues at links, and the step from the mean member to the last. |
| `needless_waits_s` | The time for which members waited for a link, a store or slots that stood idle, outside faults. A wait counts after `patience_s`, or three times that for slots. Slots do not count on a pilot that has used 30% of its life, while a wider job waits, or at a site whose true bandwidths could not serve the restarts of all its slots. The tests and benchmarks fail on any such wait. |

| Policy | What it does |
|---|---|
| `towline` | [The scheduler](scheduling.md). |
| `no-migration` | The same pilots, requested ahead in the same way, but a member stays at one site and is never moved by choice. An ensemble that fills the sites takes the quickest first, and holds each site whole, so that successors start on time. |
| `chained` | The members are split in proportion to the sites' room. Each has its own batch job, and queues the next 1.5 typical waits before that ends. |
| `no-migration-two-copies`, `chained-two-copies` | The same, but a checkpoint counts only at two sites, as under Towline. Both split in proportion. |

`no-migration` and `chained` keep one copy of a checkpoint, and never lose it. All
four plan their cuts and copies as Towline does, and fail a member that no single site can hold.

## What is modelled

The policy is told the sites' limits, round trips, median queue wait and preemption rate, and then only what a coordinator would hear,
when it would hear it. It never sees the draws, bursts, faults or true run times.

Cuts, copies, restores, repairs and output share storage, uplinks and links by urgency, and among equals the oldest goes first. The transfer
that is last in line still gets a tenth of each. The messages of spanning members come before them all. A copy that is asked for with its
cut begins while that is written. A restart waits until its checkpoint is at two sites, and free nodes restore it meanwhile. Under a quota,
older checkpoints make room. Launches, pauses, slower steps and the cores that a cut takes cost what [was
measured](../../docs/performance/scheduling.md#what-the-simulator-charges). Time-outs shrink with a trace's shortest pilot life, as they do in the lab.

Not modelled: the transfer of inputs, the room that inputs and ended members' outputs take, and any effect of our requests on a site's queue, such as a
loss of fair-share priority.
