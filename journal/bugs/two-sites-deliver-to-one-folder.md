# Two sites that delivered to one folder lost files

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A job delivered through two sites that mount the same directory. It completed, and about 40 of 500 files existed nowhere.

**Cause.** Both servers used one folder and one ledger. Each deleted the other's drafts, and an entry without a draft counted as delivered.

**Fix.** The folder's name now includes the site, and a missing draft proves nothing. A job that already has a folder from 1d6c495b keeps it. If two
sites share that one, a round may fail and be repeated.

**Test.** `test_each_site_has_a_ledger_of_its_own_and_they_do_not_hold_each_other_up` in `tests/store/test_delivery_meddling.py`.
