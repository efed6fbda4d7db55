# A repeated command waited for ever for a site whose budget was spent

Found by a model trying to break the fix of [added-site-changes-results](added-site-changes-results.md). An older site stood idle meanwhile.

**Cause.** A repeat kept its baseline if the sites that suit it were large enough, whether or not they could ever run anything again.

**Fix.** A site that has spent its budget no longer counts, and waiting jobs choose again when one closes. `history` names the new baseline. A drained or
silent site is still waited for, since the same bits can be had once it is back, and `why` says how to start afresh.

**Test.** `test_a_repeat_does_not_wait_for_a_site_that_has_spent_its_budget` in `tests/scheduler/test_placement.py`.
