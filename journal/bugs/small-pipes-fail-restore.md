# A restore failed while the account had too many pipes

Seen by a model under heavy load. Beyond `fs.pipe-user-pages-soft` a new pipe holds 8 KiB, so a fuller one could not be refilled, and a few such tries failed the job.

**Fix.** No unprivileged call can enlarge it, but the cause passes. So the restore is put off, as for a name that another job has, and does not count against the job. A pipe
that was larger than this node's `fs.pipe-max-size` now gets that size.

**Test.** `tests/image/test_resources.py`, `test_a_restore_is_put_off_while_the_account_gets_only_small_pipes`. It imitates the limit, which does not bind root.
