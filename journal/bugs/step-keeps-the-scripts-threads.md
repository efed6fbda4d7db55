# A step kept the script's number of threads

Slurm leaves `OMP_NUM_THREADS` unset, so `srun -c 8` gives as many threads as the centre's binding allows. Towline set it for the script, so that it did not follow the node, and steps inherited that. The speed differed, and so could the rounding.
The same cause made `export OMP_NUM_THREADS=${OMP_NUM_THREADS:-4}` give 1.

| Option | Verdict |
|---|---|
| A step overrides the value if it equals the default | Breaks `export OMP_NUM_THREADS=1; srun -c 8`, the usual way to spread ranks out |
| Mark the default by a trailing space, which OpenMP allows | `${OMP_NUM_THREADS:-1}` copies the mark |
| Leave it unset, and bind the script to its first slot's cores | Its background commands and launchers would all share a core with a rank that polls |
| Leave it unset, and fake the script's affinity | MKL counts the physical cores in the mask, which follows the node |
| **Leave it unset, and give the default only to those who ask `getenv`** | Chosen. Shells, Python and the launchers read the whole environment, and threading libraries ask for the one name |

**Fix.** A script gets `OMP_NUM_THREADS_ALL`, which is OpenMP's own fallback. libgomp reads the whole environment since GCC 13, and by its manual knows that name since then (GCC 12 was tried). For other libraries Towline's `getenv` falls back on it,
and a static program is given the variable at its exec. csh asks `getenv` for `$?NAME`, so it gets no fallback. A step whose variable is unset gets the cores of each rank, or the number of `--depth`, `-d`, `--cpus-per-rank` or `--map-by PE`.
A PBS script keeps the variable, since PBS sets it.

**Tests.** `tests/end_to_end/test_step_threads.py`.
