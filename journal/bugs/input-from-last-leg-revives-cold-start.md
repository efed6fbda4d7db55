# A job that continues the last leg of an `sbatch` chain with `--input-from` gets back the cold-start flag that the first leg removed

Found by a model testing chains and connectors.

**How it showed.** The first of two legs removes `cold-start`, and submits the second. From the same directory, the user submits a third
with `--input-from '2:*'`. It starts cold, ends at day 30, and completes.

**Cause.** A leg's inputs were its submitter's output, with no record of what that had removed.

**Fix.** A leg's inputs keep the history of each changed path, from which the displaced files are derived. See [the
design](../merging-followed-jobs.md).

**Test.** `test_a_flag_that_the_first_leg_removed_stays_removed_for_a_job_that_takes_the_last_legs_files`, in
`tests/end_to_end/test_followers.py`.
