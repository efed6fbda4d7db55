# `apply` removed the last copies of a result

A model testing the tools for operators found it. Two sites left in one edit, and a completed job's output could no longer be fetched.

**Cause.** Sites were stopped without asking what only they held.

**Fix.** A site that leaves is checked like a store that is given up. One that is gone for good is taken out of `accounts.toml`, and then needs no check. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `tests/coordinator/test_store_check.py`, and `test_a_site_that_is_gone_...` in `tests/install/test_apply.py`.
