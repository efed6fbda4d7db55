# `--max-time` counted the time in which the coordinator was frozen

Found by a model testing storage and the control plane. A job that had run for 5 s failed for its limit of 40 s.

**Cause.** All the time since the last look was added, although no lease had been granted in it.

**Fix.** The stopwatch adds at most a lease for one look, which is how long the ranks can have run.

**Test.** `tests/coordinator/test_controls.py`, `test_a_frozen_coordinator_...`.
