# Scheduling

Tier: simulated. The real scheduler runs on a simulated clock against [made-up traces](../../docs/traces.md), and is told no bandwidth. Every member ended correctly, and none
[waited for an idle link, store or slot](../../docs/traces.md#what-the-simulator-reports). [main-job.md](main-job.md) checks the simulator against real processes.

## The traces

```sh
.venv/bin/python -m benchmarks.scheduling table heavy ensemble --first-seed 11
.venv/bin/python -m benchmarks.scheduling table heavy --first-seed 11 --policies no-migration-two-copies chained-two-copies --only kestrel marlin petrel
```

**These makespans are too good:** that simulator charged no read-back. [The manual](../../docs/performance/scheduling.md) has the present ones.
The figures are from commit `9a45e7e`, on seeds 11 to 15. The policy was tuned on others. [The rivals](../../docs/traces.md#what-the-simulator-reports) have Towline's own pilots and checkpoints, and
keep two copies as it does. They were run on fewer seeds, so each has in brackets how much longer it took than Towline on the same ones, and their number.

| Hours | Limit | Makespan | Range | Goodput | Target | No migration | Chained jobs |
|---|---|---|---|---|---|---|---|
| `heavy` | 125.7 | **146.4** | 141.6 to 152.6 | 0.826 | 155, and 0.80 | 157.6 (+12.7; 3) | 178.7 (+31.2; 1) |
| `heavy_legs` | 122.4 | **132.5** | 131.2 to 133.6 | 0.925 | 136, and 0.92 | 137.4 (+5.1; 3) | 174.4 (+43.2; 1) |
| `cycles` | 80.2 | **86.6** | 84.7 to 88.2 | 0.871 | 85, missed | 106.5 (+20.6; 3) | Does not end |
| `ensemble` | 31.2 | **32.0** | 31.9 to 32.0 | 0.980 | | 32.8 (+0.8; 1) | 48.9 (+16.9; 1) |
| `modest_io` | 31.5 | **34.9** | 34.3 to 35.5 | 0.930 | 33.3, missed | 35.0 (+0.1; 3) | 50.3 (+15.6; 1) |
| `login_node` | 34.9 | **59.4** | 58.0 to 60.9 | 0.715 | 45, missed | 78.1 (+19.0; 3) | 114.0 (+55.9; 1) |
| `busy_centre` | 32.1 | **35.9** | 34.3 to 37.4 | 0.957 | | 40.3 (+6.1; 1) | 55.0 (+20.7; 1) |
| `quota` | 31.2 | **32.2** | 32.1 to 32.5 | 0.978 | | 32.8 (+0.3; 1) | 49.2 (+16.7; 1) |
| `full_weekend` | 78.3 | **80.7** | 80.2 to 81.0 | 0.460 | | 88.1 (+7.3; 3) | 95.7 (+14.8; 1) |
| `storm` | | **9.3** | 9.28 to 9.35 | 0.967 | | 11.4 (+2.1; 3) | 21.8 (+12.5; 1) |
| `short_pool` | | **149.6** | 147.6 to 150.9 | 0.805 | | | |
| `fragmented` | | **101.0** | 99.2 to 102.1 | 0.751 | | | |
| `mixed`, 3 seeds | | **69.9** | 68.5 to 72.4 | 0.815 | | | |

The rivals are kept off the pool on the heavy traces, and at Kestrel on `login_node`, which suits them best. They cannot run the last three traces, whose members must span sites. `login_node` has 256 GB a node here.
With one copy, which loses work whenever a site's storage is lost, no migration is faster than Towline on `modest_io`, by about an hour.

Storage holds `modest_io` and `login_node` back: see [the journal](../keepers.md).

## Heavy members

The table assumes that nodes write and read [their site's storage](../../docs/storage.md) themselves. That needs no setting, but they must mount the store's directory and run under its account. It is never so with S3.
Where all bytes pass the store hosts (`--through-store-hosts`), `heavy` takes 187.7 h at a goodput of 0.659, which misses its target, and `heavy_legs` 133.8 h at 0.905.
A heavy trace simulates in 30 to 46 s of CPU on a loaded machine, against a target of 30, and `mixed` in 11 minutes.
[The journal](../heavy-gangs.md#what-is-left) has what holds `heavy` and `cycles` back.

## Other hardware, and random traces

These are from commits `851156e` and `00e7ad6`.

```sh
.venv/bin/python -m benchmarks.scheduling hardware    # and --first 10020
.venv/bin/python -m benchmarks.scheduling variants "short memory" "much output" --seeds 2
.venv/bin/python -m benchmarks.scheduling random --count 50
```

| `ensemble` with each bandwidth scaled by 0.25 to 2 | Hours over attainable: median | Worst |
|---|---|---|
| Target | 0.6 | 1.5 |
| 20 draws | 0.45 | 1.33 |
| The next 20 | 0.56 | 1.50 |

| `ensemble`, two seeds | Hours |
|---|---|
| Nodes of 24 GB, so that ranks stay parked while a cut is written | 32.7 |
| 100 GB of output a member | 32.1 |

Of 50 random traces, 41 can be run without migration. On those, Towline's makespan is 0.80 of the better rival's with one copy (geometric mean).
It is behind on five: by 2.6%, which is within the noise, by 0.7%, and by under 0.1% on three.

## The cost of deciding

```sh
.venv/bin/python -m benchmarks.scheduling scale
```

With 20,000 nodes, 2,400 members that fit and 100,000 more of 50 users, the scheduler takes 0.8% of a core over the first three hours. The p99 of a decision is 56 ms, and the longest 0.8 s.
That is one run, on a loaded machine.

## What the simulator charges

The values are in `src/towline/sim/model/costs.py`, and are the same for every policy. They come from real processes ([images](images.md),
[the store](store.md), [moves](moves.md)) on 4 to 16 ranks a node, and are scaled linearly to 64.

| Cost | Charged | For a member of the ensemble |
|---|---|---|
| Pause of a periodic cut | 0.01 s, and a node's memory at 30 GB/s, or 6.25 GB/s a rank | 0.5 s |
| Writing a cut | 0.2 s, and 3.2 GB/s a node, or 2 while the ranks run on | 6 to 7 s |
| The second copy, beside the write or after it | 0.4 s, and 93% of the link | 13 to 50 s |
| Restore and launch | 0.3 s, 25 ms for each rank on a node, and 5 GB/s a node, or 0.9 from another site. Free nodes restore beside the copy, and read back only a fifth of what it brings. | 2 to 9 s, or 18 to 48 |
| The cores that a cut takes from ranks that run on | 0.47 core-seconds a GB | 0.1 s |
| Each exchange of a step | 70 µs more than under `mpiexec`, which is more than [was measured](collectives.md) on 28 ranks | 0.2% |
| A store host, for copies and deliveries, and a gateway host, where a trace states their number | 1.25 GB/s; 3 GB/s | |
| An unwarned loss | 0.35 s to notice, and a whole lease if the node has crashed | 20 s |

The stores, gateways and links are taken to reach the bandwidths in the trace, up to 60 GB/s, which has not been measured at that scale.
