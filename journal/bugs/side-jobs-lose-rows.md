# Each leg submits a side job that adds a row to one table, and the table ends with only the last row

Found by a model testing chains and connectors.

**How it showed.** Under `towline run`, each of three legs submits the next leg and a side job. The side job writes a heading if the table
is missing, and appends a row. It has the heading and row 3. The other rows are in `table.yours` and `table.yours1`, which a note calls the
user's. `run` exits 0.

**Cause.** Each job started from its submitter's output alone, so no later job saw what a side job had done.

**Fix.** A job that another submits also gets its chain's side jobs that have ended, and waits for one whose script is over but whose files
are still being copied. The case is a race, and passed 10 times of 10. Two side jobs that really overlap, and both create the table, still
do not see each other. See [the design](../merging-followed-jobs.md).

**Test.** `test_a_leg_gets_the_side_jobs_of_earlier_legs_that_have_ended_even_after_those_legs_are_removed`, in
`tests/end_to_end/test_followers.py`.
