# One restart of a store server refused a large submission

Found by a model following up other testers' leads. The inputs were flowing when the submission failed with "cannot be stored at 2 sites". A cancel
dropped its files in the same way.

**Cause.** That of [one-blip-marks-a-copy-stuck.md](one-blip-marks-a-copy-stuck.md).

**Fix.** The same: see [slow-is-not-stuck.md](../slow-is-not-stuck.md). Submissions, cancels and gathered inputs all read one stopwatch.

**Test.** `tests/coordinator/test_stuck_copies.py`.
