# A second fetch deleted the file that had replaced a link

Found by a model testing the clients. The job renamed its restart file over a link. The first fetch wrote it, and the second
removed it and wrote nothing.

**Cause.** A removal was planned whenever the submitted and the wanted entry differed in kind, while the write was skipped since
the record had it.

**Fix.** A wanted path is never removed, only replaced when it is written. What lies below a directory goes only if that
directory is being replaced now. See [fetching-again.md](../fetching-again.md).

**Test.** `test_a_second_fetch_keeps_a_file_...` in `tests/client/test_fetching_again.py`, and
`tests/client/test_fetching_at_random.py`.
