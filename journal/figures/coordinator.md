# Coordinator performance

## After a year of use

Tier: stub ranks, with three coordinators and eight sites on one 32-core machine, and no WAN delay. 20,032 nodes run 2,504 members, 100,000 jobs are queued, and 500,000 have ended.
Each of 50 users asks about 20 jobs a second. The figures are of one run.

```sh
.venv/bin/python -m benchmarks.year_of_use
```

| Case | Measured | Target |
|---|---|---|
| From killing the leader to a status; to an accepted submission | 3.9 s; 6.0 s | 5 s |
| Jobs paused or restarted by that | 0 | 0 |
| Status p99: steady; with an admin's web page and list; after the failover | 21; 23; 88 ms | 100 ms |
| Status p99: during the launch; while arrays of 1,000 are submitted without a pause | 105; 272 ms: **missed** | 100 ms |
| The leader's memory | 1,122 MiB | 1.5 GB |

A new leader takes some seconds more to read such a queue, and places no job meanwhile. The killed replica needs over 90 s to rejoin. A lone coordinator answers as fast,
but its restart takes 6 s with 125,000 ended and 10,000 queued jobs, so at full size expect running jobs to pause.
After a store's disk is lost, the repair of archived jobs' data waits for an audit, which takes over 90 s for 83,000 outputs.

`benchmarks/control_plane.py` measures 300 members on 8 cores. Their array is acknowledged in 0.14 to 0.16 s, and all run 9 to 14 s after the queues start pilots.

## Failover

Tier: real processes in the lab, on the same machine.

Three replicas are at three sites, with 40 ms round trips and a running job, which never restarted. The
time is from the fault until a new client's request is answered by a confirmed leader.

```sh
.venv/bin/python benchmarks/failover.py
```

| The leader | Three failovers |
|---|---|
| Is killed | 1.8, 1.8, 1.6 s |
| Loses its host | 2.4, 2.3, 2.4 s |
| Is frozen | 2.4, 2.4, 2.3 s |
| Has its site cut off | 2.4, 2.2, 2.2 s |
