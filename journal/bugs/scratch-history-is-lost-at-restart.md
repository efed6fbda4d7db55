# A history in `$TMPDIR` lost its records from before a restart

Found by a model testing `--checkpoint files`. The script moved it into the working directory at the end, with the last run's records alone.

**Cause.** Only files in the output were watched.

**Fix.** Versions in `$TMPDIR` are held too. One is added to the output if its successor is moved there, or a file there has its name. A file that is
copied home under another name is still missed.

**Tried and rejected.** Adding every lost scratch file: a script that stages its forcing there and tidies up would get gigabytes of copies.

**Test.** `tests/files/test_restart_sets.py`, `test_so_are_records_in_scratch_that_are_bound_for_the_output`.
