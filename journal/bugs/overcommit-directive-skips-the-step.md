# With `#SBATCH --overcommit`, a step with more ranks than cores never ran

**Found by** a model testing batch scripts. `srun` said that the ranks did not fit, and the script went on and completed.

**Cause.** The table of options had it among those that only choose a place. But `sbatch` passes it to `srun` as `SLURM_OVERCOMMIT`.

**Fix.** The directive sets that variable, as in [append-mode-does-not-reach-srun](append-mode-does-not-reach-srun.md).

**Tests.** The same two.
