# After a fetch of one file of an early leg, a fetch of the last leg takes other jobs' rows out of a shared table

**Fixed.** `test_a_partial_fetch_of_an_earlier_job_drops_no_row_of_the_users` in `tests/client/test_side_job_rows.py` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/paths.md`, "Files that the job appended to": "Where that would drop anyone's lines, `fetch` names the jobs to fetch first".
Trigger: A chain's legs append to a table and to a log, and another job or the user adds rows to the table. The user looks at the first leg's log with `towline fetch 2 . --include log`, and later fetches the last leg. A plain `towline fetch 2 .` of a checkpoint of the running leg does the same.
Expected: The table has all rows, or the fetch is refused.
Got: The fetch exits 0 and writes the chain's table whole. The other rows are only in `table.yours`, with the note "a file of yours was in the way". Neither file has all rows, and fetching the other job again does not bring them back.
Cause: `Arrival.begin` in `client/fetching/receipts.py` marks the leg `UNKNOWN` for the whole directory, though the fetch has touched only the log. `lack_at` in `inherited.py` then goes back to the base for every file that the leg appended to, and `gap_in` gives no gap for an `UNKNOWN` job, so `refuse_to_drop_lines` does not refuse.
Repeats: every time
Control: Without the fetch of the log, the table is whole.
Made by: the fixes for fetching a chain's last leg; c08c157d has it too, and 912e9170 left it. 1d6c495b refuses the fetch.
Found by: a model testing the newest fixes

**Fix.** `gap_in` gives a gap for an `UNKNOWN` job too, without a size. Such a file is written whole only if it is as it was submitted or fetched, or is the start of the job's version. Otherwise the fetch changes nothing, and names the jobs to fetch first. That remedy was run on the real system after a fetch of one file of the first leg, one of the last leg, and a checkpoint of the last leg, and gave each row once.

**Cost.** The user fetches the named jobs, and the fetch may read the file to compare it. Marks for each file, which would spare the refusal, were not built.
