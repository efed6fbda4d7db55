# `srun` refused the variable that `submit` had asked for, and `mpiexec` ignored its own

**Seen.** `submit` refuses a script that reads `$SLURM_JOB_ID`, and says to pass `--env SLURM_JOB_ID=VALUE`. With that, the first `srun` failed the job. So did a script's own `SRUN_ARGS`, and the usual
`export SRUN_CPUS_PER_TASK=$SLURM_CPUS_PER_TASK`. `mpiexec` looked at no variable: with `MPIEXEC_TIMEOUT=1` a step slept 3 s and returned 0. Found by a model that followed each refusal's remedy.

**Cause.** Every `SLURM_*` and `SRUN_*` outside a short list was taken for an option.

**Fix.** Each launcher refuses those of its option variables that can change a step's result. The list for `srun` comes from its manual, with the names of later releases from memory, as are those of the `mpiexec`s.
Lengthening the list of harmless names would be safer against a future Slurm, but can never cover the names that scripts make up.

**Test.** `test_srun_runs_with_variables_that_ask_nothing_of_it`, `test_a_variable_that_would_change_the_step_is_refused_by_name` and `test_the_remedy_for_a_variable_that_has_no_value_lets_steps_run`.
