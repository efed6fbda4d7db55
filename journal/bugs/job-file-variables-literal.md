# `~` and `$HOME` in a job file's `[env]` reached the program as they stood

Found by a model that tried the leads about the clients. With `DATA = "~/data"` a model found no overrides and completed, and `PATH = "/opt/bin:$PATH"` lost all other commands.

**Cause.** Only `command` was checked for what a shell would change.

**Fix.** Such a value is refused, unless it is in single quotes, as in `command`.

**Tried and rejected.** Expanding it. That would send `"$TOKEN"` unasked, and give `$TMPDIR` or `$ORIGIN` the submitter's meaning.

**Test.** `tests/client/test_job_files.py`, `test_a_variable_that_a_shell_would_change_...`.
