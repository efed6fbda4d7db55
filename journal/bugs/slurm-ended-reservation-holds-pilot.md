# A pilot whose reservation had ended was held for ever

Found by a model testing the connectors. It counted as queued, and `sites` showed nothing.

**Cause.** The state `RESV_DEL_HOLD` was unknown, and so read as queued.

**Fix.** It is refused. So are the reasons for an invalid reservation and for a QOS's minimum.

**Test.** `test_a_slurm_pilot_whose_reservation_has_ended_is_refused` in `tests/site/test_odd_answers.py`.
