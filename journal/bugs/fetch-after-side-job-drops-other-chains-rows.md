# After a fetch of a side job, a fetch of the chain's last leg takes other jobs' rows out of a shared table

**Fixed.** `test_rows_that_belong_between_others_drop_no_row_of_the_users` in `tests/client/test_side_job_rows.py` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/paths.md`, "Files that the job appended to": a fetch adds a job's lines to what is there, or changes nothing and exits 1.
Trigger: A chain's legs and side jobs append to a table, and so does another job. The user fetches that job, looks at an early side job's results with a fetch, and later fetches the last leg.
Expected: The table has all rows.
Got: The last fetch exits 0, and replaces the table with the chain's version. The other job's rows are only in `table.yours`, with the note "a file of yours was in the way". Neither file has all rows.
Cause: The leg's history is leg 1, leg 2, side job 1, and the directory has had the first and the third. `lack_at` in `client/fetching/inherited.py` appends only if what it has had is a prefix of that history. Otherwise it goes back to the base, and the file is written whole as if the chain had replaced it.
Repeats: every time
Control: Without the fetch of the side job, the table is whole.
Made by: the fixes for fetching a chain's last leg. 1d6c495b refuses such a fetch.
Found by: a model testing the clients

**Fix.** That of `fetch-of-side-jobs-takes-last-legs-rows-out.md`, which came while this was being found. The last fetch changes nothing, exits 1, and names leg 2 as the job to fetch first. After that, the last leg's fetch gives all rows. Six orders of fetches were run on the case's jobs, and each ended with a whole table.

**Cost.** The user fetches the named jobs, since rows are not added from the middle of a file.
