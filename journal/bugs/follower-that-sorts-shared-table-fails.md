# A job that follows several appenders and rewrites their table reads FAILED, and the directory keeps the old table

**Fixed.** `tests/end_to_end/test_rivals.py::test_a_table_that_polls_have_merged_gives_way_to_a_job_that_had_its_rows` fails without the fix.

Kind: sound job fails
Rank: 1
Area: Chains
Promise: W5, W8 and W9: a job reads `FAILED` only if another, which it did not follow, also wrote its file.
Trigger: Two unordered jobs of the stand-ins append to `table`. A third has `afterok` on both, and runs `sort -o table table`, or `sort table >t; mv t table`, or begins the table afresh. Nothing else is needed.
Expected: All read `COMPLETED`, and `table` is the third job's.
Got: The third reads `FAILED`: "it wrote table, which another job or program also wrote after its submission ... let one job wait for the other", which it did. `table` stays unsorted, and the job's version is `table.job-4`.
Cause: By reading: the second member's rows are merged into the file, which marks its record `is_merged` and gives it the time of the poll. `Planner.known` in `client/fetching/plan.py` never knows such a file, though it equals the follower's input. So it is set aside, and `_clash` in `client/workflows/queue.py` takes it for a rival's newer version.
Repeats: every time
Control: Passes if the second member follows the first.
Made by: no recent fix. 712c60c1 does the same, and 1d6c495b fails the follower before it runs.
Found by: a model testing the newest fixes

**Fix.** That of [moved-shared-table-stays-in-directory](moved-shared-table-stays-in-directory.md).
