# `SLURM_OPEN_MODE=append` in the submitter's shell did not reach `srun`, which emptied the log of earlier runs

Found by a model that tried what the journal called left over from [the directive's fix](append-mode-does-not-reach-srun.md).

**How it showed.** `SLURM_OPEN_MODE=append towline run job.sh`, with `srun -o log`, exited 0. The log had only the new lines.

**Cause.** Every `SLURM_` variable was taken to describe an allocation, and stayed behind.

**Fix.** This one goes with the job, as under `sbatch`. A key does not compare it, since earlier releases did not send it. `SLURM_LABELIO`,
`SLURM_WAIT` and `SLURM_KILL_BAD_EXIT` stay behind, as the manual says, and `--env` passes them.

**Test.** `test_the_users_open_mode_for_srun_goes_with_the_job_and_leaves_its_key_alone` in `tests/programs/test_scripts.py`.

**For users.** If your shell sets `SLURM_OPEN_MODE=append`, check the files of `srun -o` for missing earlier lines.
