# A growing series that shares its file with a grid lost its records

Found by a model that tried to break the fix of [restart-file-gets-needless-copy](restart-file-gets-needless-copy.md). The restart read the file, and began it anew.

**Cause.** Each record shifted the grid, which passed for renewal, and the grid kept the new file above three quarters of the old size.

**Fix.** A file that has grown twice is always kept again, unless it has at most 128 bytes and is at most 3 bytes shorter after the restart.

**Test.** `tests/files/test_restart_sets.py`, `test_a_growing_series_is_kept_although_it_shifts_a_larger_part_behind_it`.
