# Performance: a site's own network

Real processes on 32 virtual AMD EPYC cores, from `python benchmarks/network.py --seconds 1`. The `shm` provider of libfabric 1.17 stands in for RDMA between the lab's nodes, and
stock is the same MPICH on shared memory. So the figures show Towline's own cost, and say nothing of any adapter. Each is a median of alternating runs, with the range. Differences under 5% mean little.

## Steps

The program has the exchanges that were counted in each model, and a fixed amount of work between them. A cell has 2 nodes of 3 ranks (three runs, at a load of 50), and then 4 nodes of 6 (three quiet runs at `1cf128f`).

| Like | Crossings; sums | Stock, ms | On TCP, times stock | On `shm`, times stock | Target |
|---|---|---|---|---|---|
| ROMS | 240; 6 | 43; 43 | 1.12; 1.14 | 1.00 (1.00 to 1.04); 1.02 (1.01 to 1.05) | 1.03 |
| MITgcm | 200; 200 | 15; 16 | 1.61; 1.79 | 1.05 (1.02 to 1.06); 1.04 (1.03 to 1.06) | 1.05 |
| ROMS, small tiles | 240; 6 | 13; 13 | 1.36; 1.37 | 1.01 (1.00 to 1.06); 1.00 (1.00 to 1.02) | 1.12 |

## Messages

| One way, µs, at a load of 50 | On TCP | On `shm` | Target |
|---|---|---|---|
| 8 bytes | 11.4 (8.1 to 11.7) | 1.5 (0.75 to 1.6) | 0.3 over the bare provider, which took 1.6 (1.0 to 5.5). The noise is larger than that |
| 1.7 KB | 10.9 (9.5 to 13.2) | 2.0 (1.0 to 2.2) | At no size slower than TCP |
| 16 KB | 28 (17 to 37) | 4.6 (3.8 to 6.8) | |
| 128 KB | 52 (46 to 64) | 30 (23 to 49) | |
| 1 MB | 319 (310 to 347) | 164 (151 to 199) | |
| 4 MB | 1,090, or 3.8 GB/s | 618 (490 to 1,110), or 6.8 GB/s | 6 GB/s |

## Cuts and memory

| On 2 nodes of 3 ranks | On TCP | On `shm` | Target |
|---|---|---|---|
| A cut's pause, s | 0.04 (0.03 to 0.08) | 0.05 (0.04 to 0.11) | 0.1 |
| Until the provider is back after a cut | | At once, since it stays open | 0.1 s |
| The same after a move, s | | 0.026 (0.024 to 0.027) | 0.1 |
| A rank's anonymous memory, MB | 2.3 | 4.9 | |

On `verbs;ofi_rxm` over Soft-RoCE, a rank with one peer has 14 MB more, against a target of 16. `tests/network/on_verbs.py` prints that.

## A coupled model across sites

In `benchmarks/coupled.py`, an ocean and an atmosphere swap 320 KB a rank every 20 steps, 20 ms apart. The job starts split through the ocean, at 6.5 times its step at one site, and is moved after 7 s.
It then takes 1.07 to 1.13 times, which misses the target of 1.05.
