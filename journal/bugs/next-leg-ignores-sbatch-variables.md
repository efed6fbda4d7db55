# The shell's `SBATCH_*` variables reached only the first leg

Found by a model testing the clients. With `SBATCH_OPEN_MODE=append` in the shell, the second leg emptied the log, earlier runs included, and `run` exited 0.

**Cause.** `SBATCH_*` stayed behind as if a queue had set them, and a job's `sbatch` reads only its caller's variables.

**Fix.** They go with the job. So do `SRUN_EXPORT_ENV`, `SRUN_INPUT`, `SRUN_OUTPUT` and `SRUN_ERROR`, which were dropped in the same way. The other `SRUN_*` still stay, since they may describe the allocation from which the job is submitted. None counts among the variables that a key compares, so a repeat of an earlier release's submission is still recognised.

**Test.** `test_the_users_defaults_for_sbatch_go_with_the_job_and_leave_its_key_alone` in `tests/programs/test_scripts.py`. Slurm itself was not run.

**Cost.** None known.

**For users.** If you set `SBATCH_*` variables in your shell and ran a script that submits others, check those jobs and their logs: they ran without the variables.
