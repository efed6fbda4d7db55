# A job's pattern has a variable from outside its scripts, and it completes without a matching file that you have added

**Fixed** by [failing a listing that nothing explains](../what-a-listing-was-for.md#every-name-counts-unless-the-listing-is-explained). `test_a_name_changes_before_its_use` in `tests/end_to_end/test_stale_names.py` covers it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else". That page admits this gap.
Trigger: A job is to run `cat obs/${CASE}_*`, with `CASE` from its environment. While it waits, the user adds a match. So it is with a pattern in `sh -c '...'`, with a folder or a command in such a variable, with a listing that a program filters, and with a compiled program's.
Expected: It reads that file too, or reads `FAILED`.
Got: It completes without it.
Cause: `programs/script_patterns.py` leaves out what it cannot resolve. Guessing was tried, and [failed sound jobs](../what-a-listing-was-for.md).
Repeats: 1 of 1
Control: If the script sets `CASE`, the job fails and names the file.
Avoid: Add a job's inputs before you submit it.
Made by: no fix
Found by: a model that fixed the verdict on listings
