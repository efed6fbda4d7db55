# A delivery that a cancel had given up was never cleared up

**Found by** the promise checker, in a repeated run of `test_files_are_delivered_once_and_from_counted_work_through_faults`.

**How it showed.** A cancel came as the program ended, and the destination's store server was down for the last round. The job was completed as it was, which is right. But replaced data and
pieces that nothing named stayed in `.towline-delivery` for good, and its ledger stayed open. The checker waited for the clearing in vain.

**Cause.** A job whose delivery had been given up got no further round, so it also missed the one that only clears up.

**Fix.** Such a job awaits its clearing, as one does [whose destination was away](held-up-delivery-is-never-cleared-up.md). That round delivers nothing, and keeps every piece that the output names.
The status still says that files are missing.

**Tests.** `test_a_delivery_that_a_cancel_has_given_up_is_still_cleared_up` in `tests/coordinator/test_deliveries.py`, and the one with a file in the way in `tests/end_to_end/test_delivery.py`.
