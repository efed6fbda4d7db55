# nproc is 1 in a script that gives only its tasks

**Fixed.** A model testing batch scripts found it. With `#SBATCH --ntasks=3`, `mpiexec -n $(nproc)` ran one rank and completed, though `$SLURM_CPUS_ON_NODE` was 3.

Only a script that asked for nodes had its node's cores. Now every batch script has, from level 8 on, so that a running job does not see two values. The price is that `make -j$(nproc)` starts that many compilers on one real node, as it does with whole nodes.

Such a node can have thousands of cores, and `nproc` counts a set of 1,024. Failing `sched_getaffinity` with `EINVAL`, as the kernel would, was a wrong guess: `nproc` does not ask again, and gave the real machine's 32. It now finds the number as its `OMP_NUM_THREADS`.
PBS sets that variable for its scripts, and `nproc` follows it there, as under PBS.

Test: `tests/end_to_end/test_script_sizes.py`, the two tests of `nproc`.
