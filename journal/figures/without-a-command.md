# Figures that no command gives

They stood in the manual, and were measured with scripts or models that are not in the repository.

## Real models

Seconds on 24 ranks over 4 nodes, without start-up, as medians of four runs at `dd4955a`. The models are not in the repository.

| Model | Towline | Stock |
|---|---|---|
| MITgcm's baroclinic gyre, 192×128×15, 300 steps | 4.47 | 6.03 |
| ROMS's `BENCHMARK1`, 512×64×30, 100 steps | 5.20 | 5.16 |

## Shared windows

`benchmarks/programs/shared_window.c` on two real ranks, on 32 cores that were busy with other work. Times are in ns. Each call is followed by a flush.

| Access to another rank's part | Towline, MPICH program | Stock MPICH 5 | Towline, Open MPI program | Stock Open MPI 4 |
|---|---|---|---|---|
| Load and store | 0.8 | 0.8 | 0.8 | 0.7 |
| Put of 8 B | 54 | 150 | 60 | 38 |
| Put of 64 KiB | 1,950 | 2,040 | 2,110 | 2,130 |
| Fetch and add | 104 | 99 | 84 | 47 |

## A notice that is too short for all

Six members of 70 MB get 18 s of notice, at a site whose servers take 18 MB/s in all, so four cuts just fit. With real processes, three or four are saved through one or three servers, and one to three through six.
[The journal](../intake.md) has the runs, and what other faults cost beside a full link.
