# `fetch` took the owner's equal row for the job's, and dropped it

A job appended `ok` to a log, and so did its owner. The first fetch added nothing, and exited 0 with a note.

**Cause.** A file with no entry in the ledger might have had a fetch whose ledger was lost, so the fetch searched it for the job's rows.

**Fix.** A [receipt](../fetching-rows.md) proves that nothing was lost, and the search is gone.

**Test.** `test_an_equal_line_of_the_users_...` in `tests/client/test_appending.py`, and `tests/cli/test_shared_tables.py`.
