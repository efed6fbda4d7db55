# The copies in a dead bucket were never made again

Found by a model testing the core. A site's bucket went away while its server ran on. Its outputs were never copied to the third site, so
one more fault lost them.

**Cause.** The server answered probes, so the site was never away. Its audits failed at the listing, and a failed audit led to no
conclusion.

**Fix.** A site whose collections have all failed for `10 × patience_s` counts as away for repairs, and as no proof for any deletion. It
stays a holder. Such a repair does not ask that site, whose answer could end it at once, only for the next survey to begin it again. The
time begins with the first audit that fails, and begins again with a new leader.

**Test.** `test_the_copies_at_a_site_that_answers_but_cannot_be_audited_are_made_again_once` in `tests/coordinator/test_repair_room.py`.
