# A pilot over the user's limit waited for ever

It was a known bug, which a model reproduced. With `MaxTRESPerUser=node=1`, a pilot of two nodes stayed pending on an idle cluster, and held
up a small job.

**Cause.** Only limits for each job counted as hopeless, since the user's other jobs may be what fills this one.

**Fix.** If the reason lasts for 90 s while none of the user's jobs runs, the pilot is over it by itself. It is refused, and narrower ones
are asked for. A group's limit still waits: other people's jobs count there, and may be hidden.

**Test.** `test_a_slurm_pilot_over_the_users_limit_...` in `tests/site/test_odd_answers.py`.
