# A job is paused while its destination is away, and `--max-time` counts that wait and fails it

Found by a model testing the core under load. A job of a few seconds has `--max-time 30s` and `--deliver`. Its destination cannot be made for 35 s, so it is `paused` once its files take two thirds of the quota.

**How it showed.** It fails with "it has run for its --max-time of 30 s". `spent` also books the whole pause as `work_s`.

**Cause,** as the code then stood. `Controls.count_run_time` in `coordinator/state/controls.py` knows only of hindrances and of ranks that a cut has left parked. It does not ask `DeliveryPace.holds_ranks`, by which `status` says `paused`. Nor does `Standstills._of_ranks`.

**Fix.** Run time leaves out the pauses that the delivery causes. One for a delivery that has a problem is booked as `saving`.

**Test.** `test_a_pause_for_delivery_is_no_run_time` in `tests/coordinator/test_deliveries.py`.
