# After a fetch of a chain's first job, a fetch of its second silently adds that job's rows to a table a second time

**Fixed.** `test_a_job_that_an_older_fetch_has_undone_may_still_have_its_rows_there` in `tests/client/test_side_job_rows.py` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/paths.md`, "A job's lines are appended once, however often you fetch it".
Trigger: Jobs 1 to 4 follow each other. 1, 3 and 4 rewrite a restart file, and 2, 3 and 4 append to a table. The user fetches 3, submits and fetches 4, and later fetches 1 and then 2 to the same directory.
Expected: The table has each row once, or the fetch of 2 is refused.
Got: Every fetch exits 0, and the table is `head post leg1 leg2 post`. No note names it. So it is in a folder of `--writes`.
Cause: The fetch of 1 puts an older restart file back, so `Arrival.undo` in `client/fetching/receipts.py` marks 2 as `UNKNOWN`. `Arrival.is_repeat` reads only `had` and not `before_undo`, so the doubt "has had the job's changes before" in `plan.py` no longer applies. By reading, `carried` does not save it, since `_note_lines` in `destination.py` took the table for begun again at the fetch of 4, whose input it equalled.
Repeats: every time
Control: Without the fetch of 1, the fetch of 2 is refused and the table stays right.
Made by: no fix. 1d6c495b and c08c157d do the same.
Found by: a model testing the newest fixes

**Fix.** The doubt also holds for a job that had all come before it was undone, so the fetch is refused as in the control. `carried` was left as it is.

**Cost.** If the table has been rewritten since and really lacks the rows, the user must give `--append`.

**For users.** If you fetched a chain's earlier jobs after its later ones to the same directory, check the files that they append to for rows that came twice.
