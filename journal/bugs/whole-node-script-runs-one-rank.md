# A script that asked for whole nodes ran `mpiexec ./model` on one rank a node

Found by the tester of batch scripts. With `#SBATCH --nodes=1 --exclusive`, Slurm 22.05 started a rank on each of 4 cores. Towline started one, and the job completed.

**Cause.** A step whose size the text did not show counted as one rank, and nothing recorded that the size was a guess.

**Fix.** [The job now records](../sizes-left-to-the-centre.md) that the size of its nodes is open. A launcher that would fill such nodes fails the job and names `-n`. The plain form is refused at submission, and so is a count that is computed from `SLURM_CPUS_ON_NODE`, `nproc` or their like. `srun -c 2` with no count had the same mistake: Slurm starts as many ranks as fit, and now Towline does too.

**Test.** `tests/end_to_end/test_script_sizes.py`, `tests/batch/test_reading.py` and `tests/pilot/test_launcher_variables.py`.

**For users.** A script that gives only `--nodes` or `--exclusive` and runs `mpiexec` or `srun -c` with no count ran one rank a node, so check such results; it now needs `-n`.
