# `fetch` removed the user's files below `--writes`

Found by a model testing the clients. A failed job was fetched to a scratch folder, and the old output that it had cleared was deleted.

**Cause.** One flag meant both "apply only the changes" and "apply removals", and a written directory always had it.

**Fix.** They are two flags, and only `run` and the stand-ins remove. A fetch still does not restore old files that the user has deleted there.

**Test.** `test_fetch_brings_them_back_once_and_keeps_the_users_edits` in `tests/cli/test_writes.py`.
