# On exclusive nodes a step with more cores than the tasks had was skipped, and the job completed

Found by the tester of batch scripts. `#SBATCH --nodes=1 --ntasks-per-node=2 --exclusive` and `srun -c 2 ./model` gave status 1, and the script went on without its model.

**Cause.** `--exclusive` was taken for placement, and the lead inferred an open size from a missing `SLURM_NTASKS`.

**Fix.** [The job now records](../sizes-left-to-the-centre.md) that the cores of its nodes are open. Each slot gets the cores that the widest `srun` is seen to need, and a step that still does not fit fails the job with the remedy. That also holds once `-n` has given the size.

**Test.** `tests/end_to_end/test_script_sizes.py` and `tests/batch/test_reading.py`.

**For users.** Look for "ranks do not fit" in the logs of completed jobs with `--exclusive`, since that step never ran.
