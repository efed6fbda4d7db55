# `glob_wildcards` failed Snakemake's jobs for each other's results

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** Snakemake walks the tree again in each job, and removed the output of the job that then read `FAILED`.

**Cause.** No pattern explained the listing, so every name counted.

**Fix.** Another job's name fails a job only if it matches a pattern with no unknown part. No reader of scripts has learnt anything. See [Verdicts in doubt](../verdicts-in-doubt.md).

**Test.** `tests/end_to_end/test_stale_names.py`.
