# After a put of a table into a leg, each fetch of a side job replaces the table, and the other side jobs' rows leave it

Found by a model that tried to break the fixes, and made by aadeb468. The user mends a table's header with `put`. That leg then submits two side jobs, which each append a row. All three are fetched in order.

**How it showed.** `head mean2`. Each fetch says that "a file of yours was in the way", and the first row is only in `table.yours1`. A plain next leg leaves a needless `.yours` too, which the release did not.

**Cause,** as the code then stood. `_take_back` in `client/fetching/view.py` counts an earlier put while the input is as it was laid, even if the destination has had that job. So the append passes for a whole new file.

**Fix.** Once the destination has had the job that got the put, a later job's append is added to the user's file like any other.

**Test.** `test_side_jobs_rows_all_come_back_to_a_table_that_was_put` in `tests/end_to_end/test_chains_run_again.py`.
