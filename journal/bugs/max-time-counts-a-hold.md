# `--max-time` counted the time in which a held job was parked

Found by a model testing the core from outside. A job that had run for 1 s failed for its limit of 30 s.

**Cause.** Only hindrances stopped the count.

**Fix.** Parked time is left out too, unless the cut keeps being refused, since the ranks then run.

**Test.** `tests/coordinator/test_controls.py`, `test_parked_ranks_stay_parked_...`.
