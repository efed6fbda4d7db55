# A `module load` in a here-document ran unseen if the script set `PATH`

Found by a model that tried to break the fix of [module-in-untaken-branch-is-refused](module-in-untaken-branch-is-refused.md), which brought it in.

**Cause.** The watch is a folder on `PATH`. A shift such as `1<<bits` also passed for the start of a here-document.

**Fix.** Where the submitter has modules, a call is left to the nodes only if no script drops `PATH` or asks whether there are modules. Where there are
none, such a job does what it does under `mpiexec`. A here-document needs its closing line.

**Test.** `test_a_call_that_works_here_and_that_no_node_could_watch_for_is_refused` in `tests/programs/test_scripts.py`.
