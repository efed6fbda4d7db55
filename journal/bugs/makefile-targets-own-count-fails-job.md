# A Makefile's target set its own number of ranks, and the sound job failed for counting a node's cores

**Found** by a model testing recent fixes. A script with `--nodes=1` ran `make grid`. The Makefile had the default `NP = $(shell nproc)`, and `grid: NP = 1`. The job failed with "with ranks by a node's cores". No release had this.

**Cause.** [Reading Makefiles](makefile-counts-too-few-cores.md) dropped a target's own assignments, so `NP` seemed to have one value. It did the same to one in an included file.

**Fix.** `batch/makefiles.py` writes a recipe out once for each value that can reach it, from its own targets or from those that it is a prerequisite of. Only targets that [the job may make](makefile-test-target-hides-counted-cores.md) count, so `make bench` beside that `grid` still fails. So does a target whose own value counts cores. A variable that an included file sets too is not written out.

A first version turned a target's value into a conditional assignment for the whole file. It was dropped, since `grid: NP = 1` then excused every other recipe.

**Cost.** The targets are walked once for each of the first 50 such assignments. Later ones are not read.

**Test.** `test_it_matters_which_targets_the_job_makes` in `tests/batch/test_counted_steps.py`.
