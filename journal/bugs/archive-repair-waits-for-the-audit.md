# After a store was wiped, archived jobs' data had one copy until a whole audit had ended

What was left of [repair-waits-for-the-whole-audit](repair-waits-for-the-whole-audit.md), listed by the model that collected the known bugs. A second lost disk in that time destroyed the outputs.

**Cause.** Only the roots of jobs that are not archived were repaired before the audit.

**Fix.** When a disk is found replaced, the site's archived roots are queued too. They take the places that more urgent repairs leave, and the audit's verdicts replace
what is left of the queue. They are not put among the other suspects, which each survey sorts: that would take quadratic time in the size of the archive.

**Cost.** Until the audit ends, archived roots that the disk had no part of are checked too. The time for a large archive has not been measured.

**Test.** `test_archived_outputs_outlive_the_loss_of_both_their_sites_in_turn_while_no_audit_ends` in `tests/coordinator/test_archive.py`, in the simulation.
