# With `--template in -- ./model < in`, every member read the unfilled template

Found by a model testing the clients.

**Cause.** Standard input was copied to a nameless file, so nothing knew that it was an input.

**Fix.** If the job has a template, a `before` step or `--input-from`, a redirected file that nobody has begun to read is passed by its name, as `--stdin` would
be. Other jobs keep the copy, so their keys repeat as before.

**Test.** `tests/cli/test_run.py`, `test_a_redirected_input_is_read_as_the_job_has_made_it`.
