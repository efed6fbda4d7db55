# A lead's own cut did not allow for `--deliver`

Both faults were found by a model that read the lead, and shown with a stand-in for its cutter.

- Every order replaces the lead's terms of delivery, and the lead's order to itself had none. If the job then ran on where it was, the watch that paces its output had ended for good.
  An output stored before the next order also lacked its list of files that were read back. The order now keeps the terms, and drops no file.
- Ranks that were parked until their piled-up output could be cut counted as being saved. So with the coordinator away they took no cut, and lost their work with the pilot.
  `is_saving` now asks about the cut, and no longer infers it from the parking.

**Tests.** `tests/pilot/test_lead_checkpoints.py`.
