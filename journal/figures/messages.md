# Messages

Tier: real processes, on an otherwise idle AMD EPYC virtual machine; several nodes and sites are the lab's. Towline runs through
`towline run`. Stock is the same MPICH under its own `mpiexec`, run in turn with it, with the better of its UCX and OFI
devices. Across sites stock uses plain TCP, with no gateway and no encryption. Every message's contents are checked.

A figure is the median of three runs, with the range in brackets. Those marked † are from 8 cores at `c1dc114`, and the others from 32 cores at `dac2b5e` unless said.

To take turns with another commit, install it beside this checkout and add an option to any command below:

```sh
git worktree add ../baseline e28670a && python3 -m venv ../baseline/.venv && ../baseline/.venv/bin/pip install -e '../baseline[dev]'
.venv/bin/python benchmarks/messages.py halo-wan --baseline "$(realpath ../baseline)/.venv/bin/python"
```

`benchmarks/halo_step.py` times halo steps of other shapes, and takes the same option.

## Inside a site

```sh
.venv/bin/python benchmarks/messages.py node site halo-site start
```

| Case | Towline | Stock | Ratio | Target |
|---|---|---|---|---|
| 8 B one way, same node, µs † | 0.37 (0.27 to 0.69) | 1.50 (1.23 to 1.74) | 0.25 | 2 |
| 4 MB one way, same node, µs † | 152 (103 to 179) | 394 (324 to 470) | 0.39 | 2 |
| 8 B one way, two nodes, µs † | 10.2 (8.3 to 10.9) | 10.1 (9.9 to 11.5) | 1.01 | 1.5 |
| 4 MB one way, two nodes, µs † | 1,150 (660 to 1,190) | 1,900 (1,710 to 2,550) | 0.61 | 1.5 |
| A halo step of 40 ms and 4 x 130 KB, two nodes, ms † | 41.9 (41.8 to 42.2) | 41.9 (41.2 to 42.0) | 1.00 | 1.03 |
| 512 ranks on 16 nodes, to the end of `MPI_Init`, s | 2.36 (2.26 to 2.45) | 13.9 (13.8 to 14.4) | 0.17 | 0.5 |

`e28670a`, in turn with these halo steps, took 41.8 (41.4 to 42.1). [collectives.md](collectives.md) has collectives, small halos, one-sided calls, MITgcm and ROMS on 24 to 28 ranks.

The start is timed from the command, with the pilots already running. Stock there is `mpiexec.gforker` with OFI, on one host, from an earlier sitting.

## Halos across sites

Eight ranks at two sites 20 ms apart, 40 ms of computing a step. The exchange is the time in communication, and its floor
is 10 ms.

```sh
.venv/bin/python benchmarks/halo_step.py --sites 2 --steps 60
.venv/bin/python benchmarks/halo_step.py --sites 2 --steps 80 --ranks 24 --full-nodes
.venv/bin/python benchmarks/messages.py halo-4mb
```

| 130 KB, ms | Towline | Stock | Target | `e28670a` |
|---|---|---|---|---|
| Mean step | 51.6 (51.6 to 51.8) | 59.5 | 55 | 52.0 (51.7 to 52.6) |
| Exchange | 11.6 (11.5 to 11.6), 0.60 x stock | 19.4 | 0.65 x | 11.9 (11.8 to 12.5) |
| Longest step | 63 (63 to 65) | 68 (64 to 79) | | 65 (63 to 102) |
| Mean step of 24 ranks on full nodes | 52.0 (52.0 to 52.3) | | 52.5 | |

With `--full-nodes` each node has only its ranks' cores, which its proxy and router must share. Gateways, stores and the emulated link run on the others, as they would on other machines.

The next table and the throughput below are from `35bfa3e`, in turn with `e28670a`, on a machine whose host was busy. The 24 ranks on full nodes took 55.1 ms a step there.

| 4 MB, ms | Towline | Stock | Target | `e28670a` |
|---|---|---|---|---|
| Exchange | 20.8 (18.4 to 21.8), 0.59 x stock | 35.0 | 0.5 x, missed | 20.6 (20.1 to 21.7) |
| Mean step, p99, longest | 61, 83, 88 | 75, 79, 79 | | 61, 80, 82 |

With 4 MB halos, 16 MB leaves each node at each step.

## Throughput

Twelve ranks on three nodes at each of two sites send 30% of their traffic across. The rate is what crosses, in both
directions together, as measured at the ranks. The target is 2 GB/s.

```sh
.venv/bin/python benchmarks/messages.py throughput
```

| Round trip, with four gateways a site | GB/s | Cores per GB/s: routers, gateways | `e28670a`, GB/s |
|---|---|---|---|
| 10 ms | 2.86 (2.46 to 3.45) | 2.7, 1.6 | 2.80 (2.69 to 3.09) |
| 40 ms, at `1cf128f` | 2.32 (2.17 to 2.36) | 3.6, 1.8 | 2.19 (2.13 to 2.28) |

The ranks, routers, gateways and emulated link all share the cores. A rank peaks at 209 MB, of which 160 MB are its own buffers. No process of a
router held over 80 MB, and no gateway over 41 MB.

## Faults and checkpoints

```sh
.venv/bin/python benchmarks/messages.py gateway vanish detour copy one-copy
```

| Case | Result | Target |
|---|---|---|
| One of four gateways slowed to 1 Gbit/s, under 4 MB halos of 4 ranks † | From 2 s on, steps take 1.07 (1.00 to 1.08) x as long as before; the worst took 101 ms | 1.2 x, no restart |
| One of four killed † | 1.01 (0.99 to 1.02) x; the worst step took 133 ms | 1.2 x, no restart |
| The host of the gateway that carries all of a job vanishes; each step writes a file † | The longest step takes 1.8 (1.8 to 2.0) s | No restart |
| The link is cut, and a third site is linked to both † | 2.7 (2.3 to 3.9) s | No restart |
| p99 of 130 KB halo steps while 2 GB of checkpoint cross a 4 Gbit/s link, at `0969d2f` | 1.00 (0.76 to 1.12) x that with no copy. The mean step is 54.4 ms against 53.2 | 1.2 x |
| The same with `--ranks 4 --full-nodes`, on 8 cores, two runs just before `37566d2` | 1.01 and 1.11 x. The mean step is 57.3 ms, a miss | 1.2 x; a mean of 52.5 |

In the last two rows each step also touches 256 MB of state. Where 8 ranks, the stores, the gateways and the link all share 8 cores, the p99 was 1.27 x and the mean 73 ms (one run).

`one-copy` times the steps of 24 ranks on full nodes during one checkpoint of 6.5 GB. One run at `35bfa3e`, on a machine whose host was busy:

| Steps, ms | Before | While the cut is written | While it is copied |
|---|---|---|---|
| Mean | 59.3 | 73.1 | 61.8, which is 1.04 x |
| p99 | 77 | 221 | 91, which is 1.18 x |

The cut takes the ranks' own cores, and that is where the mean is missed. The paced copy used only a fifth of the link, so the checkpoint counted after 31 s.
