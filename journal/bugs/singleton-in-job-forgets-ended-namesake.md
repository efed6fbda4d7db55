# Each leg submits a side job with `singleton`, and the second side job misses the first one's changes if that has already ended

Found by a model testing chains and connectors.

**How it showed.** Two legs each run `sbatch post.sh`, which has `--dependency=singleton` and adds 1 to a total. The first side job ends
while the second leg runs. The total is 1, and all jobs complete.

**Cause.** A job's own `sbatch` followed a namesake only while that had not ended.

**Fix.** An ended namesake of the same chain is a side job, whose changes are now merged. A namesake that has submitted jobs itself, or
belongs to another chain, is still not merged once it has ended. See [the design](../merging-followed-jobs.md).

**Test.** `test_a_leg_gets_the_side_jobs_of_earlier_legs_that_have_ended_even_after_those_legs_are_removed`, in
`tests/end_to_end/test_followers.py`.
