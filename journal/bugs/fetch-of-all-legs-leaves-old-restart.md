# One `fetch` of all legs of a chain leaves an earlier leg's restart file in the folder of `--writes`

**Fixed.** `tests/cli/test_writes.py::test_one_fetch_of_a_chain_leaves_the_last_legs_file_though_the_first_is_slow` fails without the fix.

Kind: wrong answer
Rank: 1
Area: Chains
Promise: `docs/paths.md`: `fetch` applies the jobs' changes to a folder of `--writes`, and the files of the jobs whose changes a leg got do not count as yours.
Trigger: The legs of a chain rewrite a restart file in a folder of `--writes`. The user fetches them with one command, as in `towline fetch 1-3 results`, and an earlier leg has more to bring than the last.
Expected: The folder has the last leg's restart file.
Got: The command exits 0, and the folder has the first leg's. The last leg's is `restart.yours`, with the note "a file of yours was in the way". A leg that is submitted next goes on from the old state. Which leg wins is a race, and it also showed with legs of 10 to 40 MB.
Cause: `write_all` in `client/download.py` fetches up to eight jobs at once, and `_write` updates the shared folders of `--writes` after each job's own folder. So they get the legs' changes in the order in which the downloads end. A leg that comes after its successor puts its own version back, as for a fetch of that leg alone.
Repeats: every time
Control: If the legs are fetched one by one, the file is right.
Made by: no fix
Found by: a model testing the clients

**Fix.** The jobs of one fetch are begun in the order of their ends, and each writes its folders of `--writes` only once those before it have finished. Ids would not do for that order, since a leg can get the changes of a side job or a rerun with a higher id.

**Cost.** The jobs' own folders are still written side by side. A job with `--writes` keeps its place among the eight while it waits for a slower one.

**For users.** If you fetched several legs with `--writes` by one command, check that the folder has the last leg's files, and not as `NAME.yours`.
