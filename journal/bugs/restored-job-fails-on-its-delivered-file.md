# A restored job failed on a file that it had delivered

A model testing backups found it. The job had appended to the file after the backup, and its checkpoint needed the earlier version.

**Cause.** The stores drop delivered files, and the steps copied no destination.

**Fix.** They now copy and restore the destinations of jobs that have not ended. Starting such a job anew by itself was rejected, since the user may only have moved the file.

**Test.** `tests/cli/test_backup_of_deliveries.py`.
