# A store that was 95% full got no periodic cuts, however small

Found by a model testing the core. There was room for a dozen, and `reason` was empty.

**Cause.** Periodic cuts left 5% of the quota for moves, whatever the jobs' size, and for any length of time.

**Fix.** They leave only what the site's jobs would need, and are put off for an hour at most, or a quarter of `--max-uncopied`. The cut is then
ordered, so room is made or the reason given.

**Test.** `tests/scheduler/test_stalls.py`, `test_small_cuts_go_on_in_the_last_of_a_large_quota`.
