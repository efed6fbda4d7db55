# Performance: the site agent and the lab

Measured on a 32-core AMD EPYC virtual machine under Linux 7.3 and Python 3.11.
The figures were last measured before `e28670a`.

## The agent

`.venv/bin/python benchmarks/agent.py`, with the default lease of 20 s, a Python job of two small ranks, and spare pilots running.

| Case | Tier | Result | Runs |
|---|---|---|---|
| A pilot is killed unwarned, to the job running again | Real processes | 2.6 to 2.7 s | 3 |
| Its node vanishes, so that the lease is waited out | Real processes | 19.9 to 20.5 s | 3 |
| The agent's host is lost, to its standby joining the coordinator | Real processes | 6.2 s, within the lease | 3 |
| 300 launches on 2,400 nodes, one at a time | Simulated: the agent's state, with no sockets | 0.4 s of CPU | 1 |
| Renewing those nodes' leases | The same | 0.4% of a core | 1 |

In the first two rows the new node also unpacks the job's Python, of 545 MB. [moves.md](moves.md) times a compiled program.

## The lab

`.venv/bin/python benchmarks/lab_wan.py`: 100 one-byte echoes, then 32 plain TCP streams between two sites. Real processes, one run.

| Link asked for | Median round trip | Worst round trip | Rate |
|---|---|---|---|
| 20 ms, 100 MB/s | 20.9 ms | 21.1 ms | 100 MB/s |
| 10 ms, 10 GB/s | 10.7 ms | 11.0 ms | 7.4 GB/s |
| 40 ms, 10 GB/s | 41.0 ms | 41.2 ms | 2.2 GB/s |

Such rates need free cores. Three sites with all 21 daemons and etcd come up in 2.7 s, and go down in 0.1 s.
