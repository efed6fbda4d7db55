# A restore left every site drained

A model testing backups found it. After the documented backup and restore of `local` sites, no job ran.

**Cause.** The drain for the backup is in the records, and no step undid it.

**Fix.** The steps for restoring now do.

**Test.** `tests/cli/test_backup_of_deliveries.py`.
