# A failed chain is rerun together with a job that needs its second leg, and that job's rerun fails at once

Found by a model that tried to break the fixes, and made by aadeb468. Leg 1 submits leg 2, and job 3 has `--input-from 2:result`. Leg 1 fails, and so do the others. The user runs `rerun --failed 1-3`.

**How it showed.** It is accepted, and the rerun of job 3 fails with "it needs job 2, which failed". At the release it completed.

**Cause,** as the code then stood. `_rerun` in `coordinator/state/user_requests.py` leaves job 2 out through `without_descendants`, so the rerun of job 3 still names the old one.

**Fix.** The follower's rerun follows the new chain, leg by leg, until the needed leg has been submitted again, and then waits for that (`JobSpec.awaits_repeats`). If the chain ends first, the old leg counts. A first fix refused the command, which the release had run.

**Test.** `test_a_rerun_waits_for_the_new_id_of_a_leg_which_is_left_out` in `tests/coordinator/test_queue_calls.py`, and `test_the_follower_of_a_last_leg_is_run_again_with_its_chain` in `tests/end_to_end/test_chains_run_again.py`.
