# A store that was replaced along with the coordinator showed no repair

Found by a model testing the operator's tools. `sites` was blank for 17 s after a's disk was replaced, so b's was replaced too, as the manual allows, and 3,000 jobs
lost their inputs.

**Cause.** The disks' identities lived only in the leader's memory. A new term took the empty disk for the known one until its first audit had ended.

**Fix.** They are in the site's record. The record follows a replaced disk only after a whole audit of it, so a term that begins in between notices it again, and
no commit is needed for each probe. That cannot show a disk which is only a little older, or any disk under records of an earlier release. So `sites` also says
that a site is being checked while the term's first audit lasts, from a quarter of a lease on.

With the repair shown, the case ran out of time waiting for it: the leader's eight turns for each site held it to 17 roots a second at 80 ms. At most 32
repairs are begun at a time anyway, so they no longer take turns.

**Test.** `test_a_disk_that_is_replaced_along_with_the_coordinator_is_noticed` and `test_a_site_shows_that_its_first_audit_of_a_term_is_under_way` in
`tests/coordinator/test_storage_upkeep.py`.
