# A rerun missed a late file again, and exited 0

**Fixed.** A model testing the clients found it. `wait` named a late file, the user ran `rerun`, and the same wrong result read as mended.

**Cause.** Late files were counted from the job's own submission, though a rerun and a branch have older inputs.

**Fix.** Both record when their inputs were submitted. The note adds that only a new submission takes new files.

**Test.** `test_a_late_file_is_named_however_it_came_and_whatever_the_job_then_wrote` in `tests/cli/test_late_inputs.py`.
