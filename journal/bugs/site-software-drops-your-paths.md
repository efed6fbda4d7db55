# site-software-drops-your-paths

Found by a model testing the clients. With `--software site`, the user's plug-ins and modules were not found, in silence.

**Cause.** `LD_LIBRARY_PATH` and `PYTHONPATH` were dropped whole.

**Fix.** Only the system's and the Python's own entries stay behind, and the modules go. Folders of MPI commands that travel follow the site's `PATH`.

**Test.** `tests/end_to_end/test_submitters_files.py`.
