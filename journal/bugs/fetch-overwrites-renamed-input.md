# A fetch wrote a result into the input that it was renamed from

Found by a model testing the clients. After `mv init.dat state.dat` and a rewrite, `fetch ID .` left both names on one inode,
with the result in it.

**Cause.** The plan reused the old name's inode, as `run` must. But `fetch` removes no name, so the old one stayed on it.

**Fix.** An inode changes in place only if each of its names here belongs to the job's file or is about to be replaced or
removed. Otherwise the new name is a new file, copied locally where it can be. See [fetching-again.md](../fetching-again.md).

**Test.** `test_a_renamed_input_stays_...` in `tests/client/test_fetching_again.py`, and
`tests/client/test_fetching_at_random.py`.
