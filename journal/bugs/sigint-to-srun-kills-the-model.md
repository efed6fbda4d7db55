# SIGINT to srun -X kills the model

**Fixed.** A model testing against a real Slurm found it. `timeout -s INT 23h srun -X ./model` killed the model before it could write its restart file.

`-X` was in the table of flags with no effect. With it, or `SLURM_DISABLE_STATUS`, SIGINT is now passed on, unless `--quit-on-interrupt` is given too. Without it the first SIGINT still kills the step. Slurm's rule of two within a second is not imitated, since no move could keep that second.

Test: `tests/pilot/test_steps.py`, `test_an_interrupt_reaches_the_ranks_if_srun_shows_no_status`.
