# An upgrade after an interrupted one held no job

A model testing the tools for operators found it. The jobs were released by hand after an interrupted upgrade, and the next upgrade killed them unsaved.

**Cause.** `upgrade.json` said that the stop had begun, but not of which upgrade.

**Fix.** The sites say whether an upgrade has stopped them, and the jobs are held whenever the sites still can. Only a `down --stay` of `apply`'s own is ended by it. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_an_upgrade_saves_the_jobs_...` in `tests/install/test_apply.py`.
