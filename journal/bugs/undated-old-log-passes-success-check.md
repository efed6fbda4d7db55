# An old log that is unpacked without its time passes the success check

What is left of [unpacked-old-log-passes-success-check](unpacked-old-log-passes-success-check.md).

**Open, and no fix is possible from what the job does.** `zcat old.gz > log` reads one file and writes another with other bytes, as a model does. A time of less than ten minutes ago may
be the job's own, on a node whose clock is behind.

**Test.** `tests/known_issues/test_programs.py`.
