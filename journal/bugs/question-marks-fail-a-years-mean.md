# A year's mean failed for the next year's files

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** `cat hist_$1_??.nc` made `wait` exit 1 once the next leg had written `hist_2002_01.nc`.

**Cause.** The argument was not written into a pattern without a star, so it stood for anything, and doubt failed the job.

**Fix.** Another job's name fails a job only if it matches a pattern with no unknown part. No reader of scripts has learnt anything. See [Verdicts in doubt](../verdicts-in-doubt.md).

**Test.** `tests/end_to_end/test_stale_names.py`.
