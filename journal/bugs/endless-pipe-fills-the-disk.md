# `yes | towline run` filled the temporary directory

Found by a model testing the clients.

**Cause.** Standard input is saved whole before the job starts, with no limit.

**Fix.** A pipe is refused after 4 GiB, with the remedy. A file has no limit, since it ends.

**Test.** `tests/cli/test_jobs.py`, `test_an_endless_pipe_is_refused`.
