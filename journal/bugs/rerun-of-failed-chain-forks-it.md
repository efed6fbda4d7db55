# `rerun --failed` of a chain whose leg had queued its successor runs all later legs twice

Found by a model testing chains with delivery, branches and reruns. Each of three legs first queues its successor with `afterok`. Leg 1 fails, and so leg 2 does. The user gives `towline rerun --failed 1-2`.

**How it showed.** Five complete, in two chains side by side, without a word.

**Cause,** as the code then stood. `_rerun` in `coordinator/state/user_requests.py` repeats leg 2, and the rerun of leg 1 repeats the call that made it.

**Fix.** A rerun leaves out each job that another of the named ones has submitted, directly or not (`without_descendants` in `coordinator/state/legs.py`).

**Test.** `test_a_rerun_of_a_whole_chain_makes_each_leg_once_and_with_its_own_limit` in `tests/coordinator/test_queue_calls.py`.

**For users.** `rerun` prints no new id for a job whose submitter it reruns too, since that one submits it again.
