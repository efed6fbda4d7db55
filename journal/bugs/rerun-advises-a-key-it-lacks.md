# An unconfirmed `rerun` advised an option that it lacks

Found by a model following earlier testers' leads. It said to repeat the command "with the same --key".

**Cause.** `Rerun` shared the advice of `Submit`.

**Fix.** It has its own: look in `towline status` before another try.

**Tried and rejected.** Giving `rerun` a `--key`, which is a new option.

**Test.** `tests/coordinator/test_repeats.py`, `test_an_unconfirmed_rerun_gives_advice_that_can_be_followed`.
