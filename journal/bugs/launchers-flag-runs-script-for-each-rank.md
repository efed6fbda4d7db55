# A launcher's flag ran a batch script once for each rank

Found by typing `sbatch`'s habits after `towline submit`. `-N 2 job.slurm` became `env srun -N 2 job.slurm`: two copies of the script in one directory, with no directive read.

**Fixed.** A launcher's flag before a script with directives, a job file or `--batch` is a usage error. `--no-batch` says that each rank is to run the script. Reading the flags as `sbatch`'s would be friendlier, and is not built.

**Test.** `tests/cli/test_launcher_line.py`.
