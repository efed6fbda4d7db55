# A second fetch wrote one restart file into another

Found by a model testing the clients. The job hard-linked its newest restart file as `latest.nc`. After two fetches, all three
names held day 2.

**Cause.** A fetched file was changed in place if its link count was at most the number of names that it was going to have,
whichever names those links were.

**Fix.** The plan knows which paths share each inode here. A fetched file changes in place only if those are all its links, and
none is to keep other content. So a backup that the user hard-linked is safe too. See [fetching-again.md](../fetching-again.md).

**Test.** `test_a_name_that_moves_on_...` in `tests/client/test_fetching_again.py`, and
`tests/client/test_fetching_at_random.py`.
