# A job that copied a delivered folder could not deliver the copy

**Found by** a model testing new fixes.

**How it showed.** A job ran `cp -r` on an earlier job's destination, and stayed `paused`: "Towline uses that name itself". This was never released.

**Cause.** Ledgers now stay, so the copy held one. The pattern matched it, and each round refused it.

**Fix.** No pattern of a delivery matches `.towline-delivery` or what lies below it. The stores keep those files.

**Test.** `test_a_copy_of_another_destinations_ledger_stays_in_the_stores` in `tests/store/test_delivery_meddling.py`.
