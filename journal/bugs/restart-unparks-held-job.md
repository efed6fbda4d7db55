# A new leader let a held job's ranks run on

Found by a model following up other testers' leads. `status` said "paused: held" while the job ran to its end.

**Cause.** Every parked incarnation was taken for a move of the last leader's scheduler.

**Fix.** A job that is held, or ending, stays parked.

**Test.** `tests/coordinator/test_controls.py`, `test_parked_ranks_stay_parked_...`.
