# A failed chain is rerun together with a job that needs its second leg, and that job's rerun fails at once

Found by a model that tried to break the fixes, and made by aadeb468. Leg 1 submits leg 2, and job 3 has `--input-from 2:result`. Leg 1 fails, and so do the others. The user runs `rerun --failed 1-3`.

**How it showed.** It is accepted, and the rerun of job 3 fails with "it needs job 2, which failed". At the release it completed.

**Cause,** as the code then stood. `_rerun` in `coordinator/state/user_requests.py` leaves job 2 out through `without_descendants`, so the rerun of job 3 still names the old one.

**Fix.** The command is refused with a remedy (`refuse_stranded` in `coordinator/state/legs.py`), since the new leg has no id yet.

**Test.** `test_a_rerun_is_refused_that_would_need_a_leg_which_is_left_out` in `tests/coordinator/test_queue_calls.py`.

**For users.** `rerun` refuses a job that waits for a leg which the same rerun will submit anew: submit that job again afterwards.
