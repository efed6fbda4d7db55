# The main job on separate machines

Tier: real processes, on 109 virtual machines of two cores. Their traffic passes through tunnels that use those cores, and their processors
differ by up to a factor of two. Each figure is from **one run**, and the two commits ran on different sets of machines.

Eight members of 512 ranks, 4,096 in all, make 1,600 steps of a halo, an allreduce and a 200 ms sleep. A member's checkpoint is 1.6 GB, and
incompressible. Each of three sites has four hosts and four pilots of eight nodes, with round trips of 16 to 30 ms between the sites. Pilots last
four to six minutes, and five reach their end within a minute. The host of one coordinator loses power after about 140 s, and one site is cut off
for 120 s after about 270 s. No bandwidth is stated. Every member's stdout and history file are checked against a computation that uses no MPI.

```sh
python -m benchmarks.wide_ensemble prepare HOME --prefix NAME --hosts 4        # then copy HOME to every machine
python -m benchmarks.wide_ensemble machine HOME --name NAME1 --disk DIR --start UNIX_TIME     # on NAME1 to NAME108
python -m benchmarks.wide_ensemble users HOME --program ./member --rank-mb 2   # 20 s after that time
```

Cut the power and the link by your own means, and start `machine` again on the host that lost power.

| | `dc1f283` | `e28670a` |
|---|---|---|
| Results | All right | All right |
| Makespan | 550 s | 679 s |
| The median step | 224 ms | 244 ms |
| **Time lost:** the makespan, less 1,600 median steps | **192 s** | 288 s |
| Lost by the mean member | 79 s | 112 s |
| Bytes between sites | 20 GB | 69 GB |
| From placed to running, in a move | 0 to 19 s | 6 to 39 s |

The time lost is 0.66 of `e28670a`'s, so the goal of a half is **missed** here. The two members at the site that was cut off set the makespan:
one's last cut was still being copied when the link went, and the other waited out `patience_s`. The other six lost 16 to 86 s.

## One cut, by the number of nodes

Tier: real processes in the lab, at `783c7ae`, on an idle 8-core virtual machine. Every network card is slowed to 30 MB/s, so that CPU does not limit the rate.
Each node has 192 MB of state and shares no file system with the stores. A cut is timed until it counts at two sites.

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.cut_rate --rank-mb 192 [--hosts 4] [--nodes 1 2 4 8]
```

| Nodes | Hosts a site | MB/s, three cuts | The cards allow |
|---|---|---|---|
| 1 | 4 | 24 to 26 | 30 |
| 2 | 4 | 43 to 49 | 60 |
| 4 | 4 | 68 to 78 | 120 |
| 8 | 4 | 80 to 92 | 120 |
| 8 | 2 | 51 to 53 | 60 |
| 8 | 8 | 117 to 129 | 240 |

The rate grows with the nodes up to the number of hosts, and then with the hosts. At eight of each it is only half of what the cards allow, for a reason that is not known.
It has not been measured on separate machines since
`dc1f283`, where it stopped at about 120 MB/s from four nodes on. [The journal](../wide-ensemble.md#why-the-rate-of-a-cut-stopped-growing) says why.

## Hosts

Two hosts a site are enough for the README's ensemble, if each has a 25 Gbit/s card, about 16 cores, a gateway and five store servers.
That is **worked out, and not measured**: no host here had such a card.

Every copy between sites passes the hosts. So the simulator was run with each site's uplink limited to what two hosts can copy, for one seed:

```sh
.venv/bin/python -m benchmarks.two_hosts 14 25 50 1000
```

| Gbit/s a host | 14 | 25 | 50 | No limit |
|---|---|---|---|---|
| The ensemble takes | 34.2 h | 32.7 h | 32.3 h | 32.2 h |

At 25 Gbit/s each way, with AVX-512, a host needs:

| For | Core-s/GB | Cores |
|---|---|---|
| Sending copies ([store.md](store.md)) | 1.45 | 4.5 |
| Taking copies | 1.06 | 3.3 |
| The gateway, both ways ([gateway.md](gateway.md)) | 0.24 | 1.5 |
| Taking the nodes' cuts, only at a site with no shared file system | 1.7 | 5.3 |

One server copied 5.3 to 5.7 Gbit/s, limited by the disk of that test. Five servers a host assumes no more than that.
