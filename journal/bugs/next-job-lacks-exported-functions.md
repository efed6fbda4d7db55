# A job that another submitted lacked some of the caller's variables

**Seen.** After `export -f f; sbatch next.sh`, the next job printed `f: command not found` and exited 0. A setting such as `SLURM_KILL_BAD_EXIT` was dropped too. After `env -i sbatch`, the proxy failed for want of `PATH`.

**Cause.** `dash` read the script for the call, and it drops functions. Every name of a queue's was left out, so that none could hide the new job's own.

**Fix.** `bash` reads the script if there are functions. All that the caller has changed is passed on, and the queue's own values then override it, as under Slurm.

**Tests.** `test_the_next_job_has_its_callers_functions_and_settings_but_its_own_size` and `test_no_spelling_of_sbatch_reaches_the_centres_queue`.
