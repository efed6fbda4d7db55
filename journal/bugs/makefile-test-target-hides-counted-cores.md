# A whole-node job's recipe silently ran one rank, if an unused target ran the same program with `-n 1`

**Found** by a model testing recent fixes. `make run` had the recipe `mpiexec -n $(SLURM_CPUS_ON_NODE) ./model`. The target `check`, which the job never made, had `mpiexec -n 1 ./model --self-test`. The step had one rank, and the job completed.

**Cause.** Any line with the counted line's words and a number excused a call with that number, even a call that lacked the line's further words.

**Fix.** In scripts as in Makefiles, such a line excuses only a call with one of its further words (`spelt_out_with` of `CountedStep`). And `batch/make_targets.py` finds the targets that nothing in the job names or leads to, whose recipes are then left out of the search. If a goal or a prerequisite is computed, any target may be made.

Two lines with the very same words, both of which may run, still cannot be told apart. That is part of [the open bug](makefile-counts-too-few-cores.md).

**For users.** If a whole-node job without `-n` took its ranks from the node's cores in a Makefile or a called script, check how many ranks it ran.

**Cost.** One more field in a job's settings, with a default.

**Tests.** The last two of `tests/batch/test_counted_steps.py`.
