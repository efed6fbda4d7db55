# Steps of a batch script

Tier: real processes in the lab, on one machine of 32 cores that other work kept at a load of 45 to 90. So compare the columns, and expect shorter times on an idle one.

```sh
.venv/bin/python -m benchmarks.steps start many
```

## Starting a step

The time from the call of `srun -n 24` to its return, as the median of 20, in each of two runs. The other launcher is Slurm 22.05's, with `--mpi=pmi2`, on the same emulated nodes.
The target is to be no slower.

| The ranks run | Nodes | Towline | Slurm |
|---|---|---|---|
| `true` | 1 | 246 and 287 ms | 318 and 501 ms |
| `true` | 2 | 205 and 257 ms | 209 and 347 ms |
| An MPI program that meets once | 1 | 296 and 313 ms | 1,044 and 1,874 ms |
| The same | 2 | 381 and 659 ms | 563 and 1,043 ms |

Stock MPICH polls while it waits, which a busy machine punishes, so the last two rows flatter Towline.

## Many steps

A `bash` script runs an MPI program of 4 ranks on two nodes 1,000 times, and is checkpointed between two steps.

| After | The checkpoint holds | Of that, new | The two proxies' memory |
|---|---|---|---|
| 50 steps | 1.11 MB | 1.11 MB | 80 and 99 MiB |
| 500 | 1.14 MB | 0.16 MB | 81 and 101 MiB |
| 1,000 | 1.14 MB | 0.15 MB | 81 and 101 MiB |

On a deployment of one machine no software travels, so a job's first checkpoint also has copies of `bash` and the C library. It then holds 2.5 MB, where the target is under 5.
