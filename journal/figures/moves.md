# Moves

Tier: real processes in the lab, on one virtual machine whose one disk serves the stores of all sites.

## How long a job stands still

Two sites, each with a running pilot. The ranks rewrite and check all of their incompressible memory at every step.
The figure is the longest gap between two steps, on the program's own clock.

After a notice, the next ranks are restored while the checkpoint is copied. The target is 1.1 times the transfer time, plus 0.2 s and
8 round trips.

```sh
.venv/bin/python -m benchmarks.move --ranks 4 --megabytes 64 --rtt-ms 20 --link-mb-s 60 planned
.venv/bin/python -m benchmarks.move --ranks 4 --megabytes 1 --rtt-ms 60 planned
.venv/bin/python -m benchmarks.move --ranks 4 --megabytes 256 --link-mb-s 1250 planned
```

Four ranks, on an otherwise idle machine, at `783c7ae` and for the last row `0cfb6b5`. The transfer runs at the slower of the link and half the disk, which both sites share.

| Each rank | Link | Cores | Stands still | Target |
|---|---|---|---|---|
| 64 MB | 60 MB/s, 20 ms | 8 | 5.55, 5.36 and 5.48 s | 5.64 s |
| 1 MB | 500 MB/s, 60 ms | 8 | 0.55 to 0.79 s in 11 runs, with a median of 0.65. Two **missed**. | 0.69 s |
| 1 MB, `--nodes 2 --notice-s 5`, at `1a91917` | 500 MB/s, 50 ms | 32 | 0.60, 0.43 and 0.41 s (**missed**) | 0.35 s |
| 256 MB | 10 Gbit/s, 20 ms | 32 | 2.65, 2.63 and 2.35 s (**missed**) | 1.32 to 1.40 s |

The last row takes about 19 core-s, with both sites and the link's delay on one machine. On 8 cores it stands still for 4.3 to 4.8 s.
Each is a job's first checkpoint, which also carries its libraries. `--saved-before` leaves those out. The
[journal](../early-launches.md) counts the round trips.

## A wide job

`benchmarks.wide_gang --stores 4`, at `1a91917`: two sites on 32 cores, with no delay. Medians of [three runs](../gang-tree.md#results), in seconds.

| `--ranks` | Launch | Move (cut; restore) | Targets |
|---|---|---|---|
| `2048` | 4.0 | 12.2 (6.0; 5.1) | 6; 12, **missed** |
| `5120 --mpi openmpi` | 7.1, but 135 to the first step | 31 (13; 16) | |
| `30000 --stub` | 7.9 | 23 (6.2; 16) | 10 each; the restore **missed** |
