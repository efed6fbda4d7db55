# On a provider, a job with a blocked rank never counted as stuck

Found by a model in a lab. Rank 1 called `pause`, and the others waited for it in a barrier. With `--fail-if-stuck 10s` the job ran on.

**Cause.** A rank counts as blocked if all its threads wait without a limit. Towline's own polling thread sleeps for 10 ms at a time, which passed for work.

**Fix.** That thread has a name, by which the judgement leaves it out. What it sends for one-sided calls still counts as progress.

**Test.** `test_the_thread_that_polls_does_not_make_a_blocked_rank_seem_to_work` in `tests/network/test_carrier.py`.
