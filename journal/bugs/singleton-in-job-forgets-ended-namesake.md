# Each leg submits a side job with `singleton`, and the second side job misses the first one's changes if that has already ended

Found by a model testing chains and connectors.

**How it showed.** Two legs each run `sbatch post.sh`, which has `--dependency=singleton` and adds 1 to a total. The first side job ends
while the second leg runs. The total is 1, and all jobs complete.

**Cause.** A job's own `sbatch` followed a namesake only while that had not ended.

**Fix.** An ended namesake of the same chain is mostly a side job, whose changes are now merged. The call also follows any other namesake
from the same directory that has ended since the caller was submitted. See [the design](../merging-followed-jobs.md).

**Test.** `test_singleton_in_a_job_follows_a_namesake_that_ended_while_the_caller_ran`, and the test of side jobs, in
`tests/end_to_end/test_followers.py`.
