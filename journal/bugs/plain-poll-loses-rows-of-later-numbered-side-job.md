# Even a plain `squeue` loses a side job's rows, if that job has a higher id than a leg which has had them

**Fixed.** `test_the_side_jobs_that_a_leg_has_had_come_back_before_it` in `tests/client/test_workflow_queue.py` shows it.

Kind: loss. It is a regression: 1d6c495b keeps all rows.
Rank: 2
Area: Chains
Promise: W8, "All lines that jobs append to one file are kept", and W4, "oldest first".
Trigger: With the stand-ins, a leg queues the next leg behind some other job, and then submits a side job, which ends before that leg starts. Both append to a table. One poll finds both ended.
Expected: The table has every row.
Got: All jobs read `COMPLETED`, and the side job's row never arrives.
Cause: `Queue._update` in `client/workflows/queue.py` brings jobs back in the order of their ids, not of their ends, so the leg comes first. The rest is as in `poll-brings-leg-back-before-its-side-job`: `write_job` takes the side job's lines for applied, and `_note_lines` records them as carried.
Repeats: every time
Control: If the side job is submitted first, the table is whole.
Made by: the fix of `side-jobs-lose-rows`
Found by: a model testing the clients

**Fix.** That of [the poll by name](poll-brings-leg-back-before-its-side-job.md). The poll goes round again once a job that another waited for is back.
