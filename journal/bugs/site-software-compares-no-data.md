# site-software-compares-no-data

Found by a model testing the clients. With `--software site`, a model read two versions of a data file below `site-packages`.

**Cause.** Only jobs with their own glibc were compared there.

**Fix.** At level 2, what the job's own programs read is always compared.

**Test.** `tests/end_to_end/test_submitters_files.py`.
