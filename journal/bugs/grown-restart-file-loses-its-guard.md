# An open restart file that had grown once was taken for a history

A lead from a model that read the fixes. A file with a large fixed part grew in one set, and from then on a change after the marker did not spoil the set.

**Fix.** One growth excuses only that set, and it takes two to excuse all (`is_history` in `pilot/files/restart_sets.py`).

**Test.** `tests/files/test_restart_sets.py`, `test_an_open_restart_file_that_has_grown_once_is_still_guarded`.
