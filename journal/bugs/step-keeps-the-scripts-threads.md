# A step keeps the script's number of threads

Slurm leaves `OMP_NUM_THREADS` unset, so `srun -c 8` gives as many threads as the centre's binding allows. Towline sets it for the script, so that it does not follow the node, and steps inherit that. The speed differs, and so may the rounding.

**Open.** A step cannot tell that default from `export OMP_NUM_THREADS=1; srun -c 8`, which is the usual way to spread ranks out, and must be neither changed nor refused. Leaving it unset would let the script's own OpenMP programs follow the node.

**Test.** `tests/known_issues/test_steps.py`.
