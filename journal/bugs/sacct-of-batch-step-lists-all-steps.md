# In a job, `sacct -j ID.batch` also lists every step of `srun`, so a script gets several values in place of one

Found by a model testing recent fixes, and made by 85ab8ba4.

**Cause.** Only a numbered step chose among the rows.

**Fix.** A named step, such as `batch` or `extern`, gets the job's own row alone.

**Test.** `test_sacct_of_a_named_step_has_one_line` in `tests/end_to_end/test_queue_answers.py`.
