# A job that was submitted without variables had those of the first submission

**Seen.** `COLD=1 towline submit job.slurm`, whose script calls `sbatch --export=NONE` or a plain `qsub`. The next leg still had `COLD`, and so started cold.

**Cause.** It shares the first job's bundle, which holds the submitter's variables.

**Fix.** If a job's scripts name `sbatch` or `qsub`, the bundle also holds the variables of a new login, filtered in the same way. Such a job, and those that it submits in turn, start from these. `--env` still holds. If the
profile fails, only a call that needs it does. Running a login at the site would give other variables after a move, and an empty set would lack `PATH` and `module`. The cost is one login shell at such a submission.

**Test.** `test_a_job_that_is_submitted_without_variables_has_those_of_a_login`.
