# The user fetches each job of a chain with side jobs in turn, and the fourth fetch is refused, since a table "has been edited" that nobody has touched

**Fixed.** `test_each_row_comes_once` in `tests/client/test_side_job_rows.py` shows it.

Kind: broken promise
Rank: 2
Area: Chains
Promise: `docs/paths.md`, "Files that the job appended to": `fetch` adds the lines if the file existed at the submission and has only grown since.
Trigger: Legs and their side jobs append to one table that was made before the submission. The user fetches each job to the submitted directory, in the order of their ends.
Expected: Each fetch adds that job's rows.
Got: From the fourth job on, each fetch writes nothing and exits 1: "table has been edited since the submission, and not only added to". So does a fetch of the last leg. With `--append` the table comes right.
Cause: The directory has the rows in the order of the fetches: leg 1, side job 1, leg 2. A later job's inputs have them as leg 1, leg 2, side job 1, since a side job's rows are merged after the caller's. `_doubt_in_conflict` in `client/fetching/merging.py` requires the file to begin with those inputs, though the receipts show that only these very jobs have added to it.
Repeats: every time
Control: If only the last two jobs are fetched, the table is whole.
Made by: no fix. 1d6c495b refuses the third fetch.
Found by: a model testing the clients

**Fix.** The file need only begin with what stood before the earlier jobs' rows, if it is exactly as the last fetch left it and no shorter than the job's input. `test_an_edit_of_the_table_is_still_noticed` shows the other side.

**Limit.** If the user has added a row since the last fetch, the rows' order still leaves no proof, and the fetch asks for `--append`. Searching the file for each job's rows was rejected, since others may have written equal ones.
