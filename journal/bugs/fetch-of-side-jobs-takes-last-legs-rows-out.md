# The user fetches a chain's last leg and then each side job, and the last leg's rows go out of the table

**Fixed.** `test_each_row_comes_once` in `tests/client/test_side_job_rows.py` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/paths.md`, "Files that the job appended to": a fetch adds a job's lines, or changes nothing and exits 1.
Trigger: Legs and side jobs append to one table, and each side job also rewrites a file of a fixed name. The user fetches the last leg to the submitted directory, and then the side jobs in their order.
Expected: The table has all rows.
Got: Each fetch exits 0. The last replaces the table with that side job's version, which lacks the last leg's row. A note says that "a file of yours was in the way". Neither `table` nor `table.yours` has all rows.
Cause: The fetch of the first side job puts its older `mean` back, so `Arrival.undo` in `client/fetching/receipts.py` marks all later jobs `UNKNOWN`, for every file. For the last side job, `lack_at` in `client/fetching/inherited.py` then goes back to the table's base, and the table is written whole as if the job had replaced it.
Repeats: every time
Control: If only the last leg and the last side job are fetched, the table is whole.
Made by: the fixes for fetching a chain's last leg. 1d6c495b refuses these fetches.
Found by: a model testing the clients

**Fix.** An undone job's mark keeps what it was, and the receipts list the paths that fetches have written whole since. For any other file that a job only appends to, the earlier mark still holds. Fetching the last side job, the first and then the last leg lost a row in the same way.

**The same mistake elsewhere.** A table was also written whole if the rows that it lacked stand between rows that it has, as when the first leg, its side job and then the last leg are fetched. Rows that others had added then went to `NAME.yours`, with status 0. Such a fetch now changes nothing, and names the jobs to fetch first. Adding rows from the middle of a file was not built, since the ledger has one range for each job. `test_rows_that_belong_between_others_drop_no_row_of_the_users` shows it.

**Cost.** Each fetch reads the receipts once more. Beyond 100,000 such paths, the earlier marks are dropped.
