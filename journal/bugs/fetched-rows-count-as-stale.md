# A job reads a table with all its rows, and is `FAILED` for a stale version because `fetch` had brought those rows

**Open.** `tests/known_issues/cases/fetched-rows-count-as-stale/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: W1, W3; `docs/workflows.md`, "if one shared directory would have shown it something else"
Trigger: Two jobs of the stand-ins append to a table. The user fetches both to the directory, and then submits a job that reads it. No poll comes in between.
Expected: It completes.
Got: It has read both rows, but "read table as it was before job 3 changed it".
Cause: `_Job.has_had` in `client/rivals.py` goes by the time of a poll, and not by what a fetch has brought. `_stale_use` then compares the merged table with one writer's version.
Repeats: 3 of 3
Control: Passes if a poll brings them back.
Avoid: Run `squeue` before you submit the job that reads their results.
Made by: 3a4d901b
Found by: a model that tried to break the fixes
