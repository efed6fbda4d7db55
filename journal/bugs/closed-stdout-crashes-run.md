# `towline run ... >&-` gave a traceback

Found by a model testing the clients.

**Cause.** Python has no `sys.stdout` then.

**Fix.** A closed standard stream is opened on `/dev/null`.

**Test.** `tests/cli/test_jobs.py`, `test_run_needs_no_open_standard_stream`.
