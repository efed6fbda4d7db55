# Gateway performance

Tier: real processes, on one 32-core AMD EPYC virtual machine, with no delay or rate limit.

## The relay

`benchmarks/gateway.py` sends four streams of sealed frames over loopback TCP, with no rank or router. It was last run before `e28670a`.

| One run | Direct | Through two gateways |
|---|---|---|
| Median round trip | 84 us | 263 us |
| Rate of the four streams together | 12.9 GB/s | 14.2 GB/s |
| Cores for each GB/s, in each gateway | | At most 0.24 |

## Wide jobs

`benchmarks/every_pair.py` calls `MPI_Alltoallv` on 128 nodes of four ranks, over two sites. In three runs on a busy host the first call took 2.2 to 4.5 s,
against a target of 5 s. The four gateways held 1,300 to 1,500 descriptors in all.

[messages.md](messages.md) measures traffic between sites at the ranks.
