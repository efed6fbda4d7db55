# A fetch with a pattern deleted the other files of a folder that the job had moved

Found by a model testing the clients. After `mv output output.001; ln -s output.001 output`, `fetch . --include '*.nc'` left `output/notes.txt` under no name.

**Cause.** The folder has to give way to the link, but the pattern left out the new names of what it held.

**Fix.** Those names are chosen too, in any directory. They are found by where the old path now leads, by an input's inode, or by a fetched file's name and time.

**Rejected.** Setting the folder aside as `output.yours`. Nothing in it is the user's change, and `output/notes.txt` would no longer be found.

**Test.** `tests/client/test_fetching_again.py`, `test_a_pattern_loses_nothing_...`.
