# Members that ran through an upgrade failed for each other's files

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** `cat restart.$1.*` failed the later of two members.

**Cause.** The old release had recorded the script without its arguments, and `$1` stood for anything.

**Fix.** Another job's name fails a job only if it matches a pattern with no unknown part. No reader of scripts has learnt anything. See [Verdicts in doubt](../verdicts-in-doubt.md).

**Test.** `tests/end_to_end/test_stale_names.py`.
