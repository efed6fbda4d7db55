# `run` printed a shared log's earlier lines with each leg

**Fixed.** A model testing public reports found it. With `--open-mode=append`, three legs printed years 1, 1, 2, 1, 2 and 3.

**Cause.** The script's starter copies its output file to the job's own output, and began at the first byte.

**Fix.** It begins at the length that the file has before the script starts. The starter is saved with the job, so that place moves and rolls back with it. It still reads the old lines once, to notice if the script writes the file anew.

**Test.** `test_run_prints_each_line_of_a_shared_log_once` in `tests/end_to_end/test_whole_chains.py`.
