# `{name!r}` was refused, and so was the `{{name!r}}` that the refusal advised

Found by a model testing the clients.

**Cause.** An earlier fix taught the placeholder's pattern the `!`, and not the escape's.

**Fix.** Both know it.

**Test.** `tests/client/test_job_files.py`, `test_a_conversion_of_pythons_can_be_escaped`.
