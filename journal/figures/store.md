# Store performance

Tier: real processes at commit 1f59bbd, on an 8-core AMD EPYC virtual machine with AVX-512 that ran nothing else, unless a section says otherwise. Its host was shared,
and its speed changed by a third between runs, so each limit was measured in the same run. One disk stands for every site's file system. No parallel file system, network card
or S3 service was measured. All data is new and incompressible. `journal/packs.md`, `journal/copies-in-packs.md` and `journal/urgency.md` have the designs that were tried.

## One server

```sh
.venv/bin/python -m benchmarks.packs --megabytes 768 [--without-avx512] [--through-servers]
```

Four nodes hash and write 768 MiB each. Copies go over loopback. The limits are direct I/O with no hashing, and a bare copy: threads that read, hash, seal and send, or receive, open,
hash and write, with no requests or index. Three runs.

| With a shared file system | With AVX-512 | Without | Target |
|---|---|---|---|
| A cut on the site's disk, over direct writes | 1.10 to 1.24 | 0.86 to 1.15 | 1.25 |
| The server's CPU for it, core-s/GB | 0.022 | 0.019 to 0.025 | 0.05 |
| Reading it back, over direct reads | 0.98 to 1.13 | 0.90 to 1.13 | 1.25, plus 0.25 s |
| A server's CPU to check and send a copy, core-s/GB | 1.40 to 1.45 | 1.97 to 2.24 | |
| Over the bare copy's | 1.7 to 1.9 | 1.4 to 1.7 | 2 |
| A server's CPU to take, check and write it, core-s/GB | 1.00 to 1.06 | 1.58 to 1.82 | |
| Over the bare copy's | 1.5 to 1.7 | 1.3 to 1.5 | 2 |
| The copy's rate, Gbit/s; the bare copy's, which the shared disk limits | 5.3 to 5.7; 6.9 to 7.1 | 4.5 to 5.1; 6.3 to 6.6 | |

| With none | With AVX-512 | Without | Target |
|---|---|---|---|
| A cut on the site's disk, over direct writes | 2.0 to 2.3 (**missed**) | 2.1 to 2.9 (**missed**) | 1.25 |
| The server's CPU for it, core-s/GB | 1.3 to 1.7 | 1.9 to 2.3 | |
| Reading it back, over direct reads | 1.4 to 1.8 (**missed**) | 1.6 to 1.7 (**missed**) | 1.25, plus 0.25 s |
| A server's CPU to take, check, write and forward, core-s/GB | 2.8 to 3.1 | 3.8 to 4.6 | |
| Over both ends of the bare copy, less one hash and one read | 2.4 to 2.7 (**missed**) | 1.7 to 2.0 | 2 |

There the four nodes and the servers compete for the eight cores, and every byte passes one server process. A site with no shared file system needs a server for each 1.1 GB/s of cuts.

## Copies from one host

```sh
.venv/bin/python -m benchmarks.packs --servers 2 --first-site-in /dev/shm
```

At commit 0969d2f, on a quiet 32-core virtual machine without AVX-512. The first site's store is in memory, so that only the second uses the disk. Both ends run on the one machine. Three runs of 4 GiB.

| | Gbit/s | Core-s/GB to send | To take |
|---|---|---|---|
| The bare copy | 23.7 to 28.7 | 1.33 to 1.61 | 1.10 to 1.16 |
| Two servers a site | 8.7 to 14.6 (**missed**: 25) | 1.85 to 1.90 | 1.29 to 1.48 |

## A move

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.move --ranks 24 --nodes 2 --megabytes 715 planned
```

18 GB at 500 MB/s and 20 ms, in the lab on 32 idle cores, at commit 1a91917. `journal/data-path.md` has the other runs.

| | Three runs, which all **missed** | Target |
|---|---|---|
| Passes over storage | 3.22, 3.23, 3.21 | 3.1 |
| Stores' and gateways' core-s/GB | 4.9, 4.8, 4.4 | 1.2 |
| Stand-still over the link's time | 1.27, 1.52, 1.50 | 1.15 |

## A restore with real ranks

```sh
.venv/bin/python benchmarks/checkpoint.py --ranks 4 --cuts 4
```

Four ranks of 256 MB, from packs at their own site, from the launch until they run: 0.61 to 0.89 s in five restores, with a median of 0.67. Direct reads of those 1.10 GB took 0.56 s,
so the target of 1.25 times plus 0.25 s is 0.95 s.

## Urgency

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.urgency --periodic 2
```

In the lab, with two servers and two gateways a site, 2 Gbit/s and 20 ms. The stores are told no bandwidth, and copies are paced as when a job spans. Each job has 1 GiB. Three rounds.

| An urgent | Alone | Beside two periodic ones | Medians | Target |
|---|---|---|---|---|
| Cut | 0.54 to 0.62 s | 0.55 to 0.63 s | 0.96 times | 1.15 |
| Cut and copy; the link needs 4.29 s | 5.79 to 6.48 s | 4.88 to 6.04 s | 0.93 times | 1.15 |

## A cut to two sites

```sh
scripts/with-namespaces .venv/bin/python benchmarks/store.py --link-mb-s 250 [--free-link --urgency move]
```

The same lab, with one writer of 1 GiB and gateways that have yet to learn the link's rate. The floor is the bytes over the slower of the link and half the disk. The small messages
are UDP echoes over the same link. Three runs, and seven in the middle column.

| | 2 Gbit/s, while a job spans | 2 Gbit/s, while none does | 10 Gbit/s, while none does |
|---|---|---|---|
| Cut to durable at two sites | 5.2 to 6.2 s | 5.3 to 8.2 s | 2.2 to 2.4 s |
| Over the floor | 1.22 to 1.44 | 1.23 to 1.91 | 2.1 to 2.4 |
| Small message p99 during the copy | 24 to 28 ms | 71 to 78 ms | 26 to 34 ms |
| The same before it | 22 to 24 ms | 21 to 23 ms | 23 ms |

A copy that is not paced overflows the link's queue, and the losses can make it the slower one. Stating the link's `bytes_s` paces every copy. [messages.md](messages.md) has the effect on a job's halos.

## A store host that vanishes, or is slow

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.silent_store
scripts/with-namespaces .venv/bin/python -m benchmarks.silent_store --servers 6 --iops 10 --submissions 5 --jobs 2
```

Each submission has 24 MB of new inputs, and a new client. In the slow rows two jobs of 64 MB are checkpointed every 2 s meanwhile, and the target is 3 s. The first two rows are one
run each. The others are three and five runs of five submissions, at commit 21a5eb0.

| One server | At | A submission before | Those after | The longest for a checkpoint to count |
|---|---|---|---|---|
| Of two vanishes | The site that takes the upload | 1.6 s | 5.1, 3.3, 3.4 s | |
| | The second site | 1.7 s | 3.3, 1.0, 1.0 s | |
| Of six gets 10 IOPS | The site that takes the upload | 1.1 to 2.6 s | 1.0 to 2.8 s | 3.5 s |
| | The second site | 0.9 to 2.0 s | 0.8 to 2.0 s | 2.1 s |

## Millions of chunks

```sh
.venv/bin/python benchmarks/big_store.py 4 [--servers 10]
```

At commit d89a568, on a 32-core virtual machine with a load of 30 to 70. Each job has an output of 100 GB. One run of each size, with three removals. The targets also hold for 20 million chunks, which was not run.

| One server | 4 million | 10 million | Target |
|---|---|---|---|
| Removing one job, core-s | 1.6 (**missed**) | 1.6 to 1.7 (**missed**) | 1 |
| From a restart until it serves | 2.3 s | 2.5 s | 5 s |
| Its first collection after that; an audit | 6 s; 13 s | 23 s; 38 s | |
| Peak memory; in the first collection after an upgrade | 0.31 GB; 0.54 GB | 0.44 GB; 0.66 GB | 0.8 GB |
| The slowest write during a removal or an audit | 0.06 s | 0.11 s (**missed**) | 0.1 s |
| The same after a restart | 0.14 s (**missed**) | 0.36 s (**missed**) | 0.1 s |
| The same while the server does nothing, since others used the disk | 0.34 s | 0.51 s | |

With a million chunks on ten servers that share one disk, a removal takes 1.7 to 2.0 core-s in all, and writes stall for up to 0.9 s.

## Finished members

```sh
.venv/bin/python -m benchmarks.long_history
```

The CPU of both sites' stores during a job of 18 s that is cut every 2 s. One run each.

| History | CPU |
|---|---|
| None | 1.3 core-s |
| 5,000 ended members, each with its own inputs | 1.7 core-s |

With no job, they spend 0.2 core-s in as long a time. An audit of that history comes every 80 minutes, and is not in these figures.
