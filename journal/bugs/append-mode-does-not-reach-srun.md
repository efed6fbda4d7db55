# `#SBATCH --open-mode=append` did not reach `srun`, which emptied the log of earlier runs

**Found by** a model testing batch scripts. `srun -o model.log` replaced the log, so each leg of a chain erased the one before.

**Cause.** Slurm's `sbatch` tells `srun` the mode through `SLURM_OPEN_MODE`. Towline's `srun` read that variable, but the directive set only the mode of the script's own files.

**Fix.** The directive sets the variable. Of the other variables that Towline's `srun` reads, only that of `--overcommit` was missing too.

The variable in the submitter's own shell was [mended later](shells-open-mode-does-not-reach-srun.md).

**Tests.** `tests/end_to_end/test_queue_answers.py`, and a new row in `test_directives_against_slurm.py`, which compares the variable with the real Slurm's.
