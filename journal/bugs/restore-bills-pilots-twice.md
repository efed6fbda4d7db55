# After a restore, the backup's pilots were billed twice, and until the loss was accepted

Left by the model that fixed [restore-refills-the-budget](restore-refills-the-budget.md). The second part is also [restore-bills-the-backups-age](restore-bills-the-backups-age.md).

**Cause.** The agent's sum includes running pilots, and was taken as that of the ended ones. The backup's pilots were then billed again when they were found gone. They were also taken to have lived
until the last commit of the term before, which was the halted one. So a backup of a week ago would bill a week.

**Fix.** The lease says until when its sum counts, and what the records will still bill of that time is taken off it. When a pilot was last seen is stored, so a term that hears nothing of it does not move that.

**Test.** `test_a_restore_bills_a_pilot_of_the_backup_once` in `tests/site/test_budget.py`.
