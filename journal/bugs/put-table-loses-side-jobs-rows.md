# After a put of a table into a leg, each fetch of a side job replaces the table, and the other side jobs' rows leave it

**Open.** `tests/known_issues/cases/put-table-loses-side-jobs-rows/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/paths.md`, the lines that jobs append to one file all come back
Trigger: The user mends a table's header with `put`. That leg then submits two side jobs, which each append a row. All three are fetched in order.
Expected: `head mean1 mean2`
Got: `head mean2`. Each fetch says that "a file of yours was in the way", and the first row is only in `table.yours1`. A plain next leg leaves a needless `.yours` too, which the release did not.
Cause: `_take_back` in `client/fetching/view.py` counts an earlier put while the input is as it was laid, even if the destination has had that job. So the append passes for a whole new file.
Repeats: 2 of 2
Control: Passes if the header is mended before the submission.
Avoid: Take the rows from the `.yours` files.
Made by: aadeb468. At the release the second side job's fetch was refused.
Found by: a model that tried to break the fixes
