# `api_token:   VALUE` in a dot file went with the job

Found by a model that tried to break the fixes. Another shape of [csh-secret-travels](csh-secret-travels.md).

**Cause.** Only one space was allowed after the colon, and a continued line was not joined.

**Fix.** Both are read. A password with spaces is recognised in quotes, and [without them](bare-password-goes-with-job.md).

**Test.** `tests/programs/test_scripts.py`, `test_a_start_up_file_with_a_secret_stays_behind`.
