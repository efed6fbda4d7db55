# account-home-is-the-sites

Found by a model following earlier testers' leads. `sqlite3` looked for `.sqliterc` in the site account's home.

**Cause.** Nothing translated `getpwuid`.

**Fix.** `getpwuid`, `getpwnam` and their `_r` forms give the submitter's home for the own account. `ssh`, `scp` and `sftp` keep the site's, where their keys are.

**Test.** `tests/end_to_end/test_submitters_files.py`.
